# The manual is arranged by the reader's job

Subject: Tests. Status: current.

## The problem

The manual had 55,000 words in 34 flat pages, each about one mechanism. Every fix had added its exception to the page that a newcomer reads first, so a page on alerts reached "an old fix" before it had said how to receive one.
The README showed no webhook. Words that decide behaviour, such as "live" and "recording", were defined in passing or not at all, and most figures were those of release 0.4.0.

## Options

| Option | Words that a user meets | Verdict |
|---|---|---|
| Sort the pages into sections | About 45,000 | It hides nothing, and helps nobody |
| Halve them, and delete the rest | About 23,000 | [The audit](black-box-audit.md) is written from the manual alone, and a disputed bill is settled by the exact rule. Both need the cases that would go |
| **Write the five sections anew, and keep each rule in full under `internals`** | About 23,000 | Chosen |

So the whole is not halved. The five sections have 23,000 words, and `internals` has as many, of which about 13,000 came from users' pages with few changes. Only about 7,000 words are gone, mostly repeats and old figures.
A user's page gives the usual case with its numbers, and links to the full rule. The price is that a change to such a number must be made in two places.

A speed that was last measured on an earlier release now counts as not measured.

## The examples

Blocks were moved as they stood wherever they could be, since each has a scene. The commands and requests that need one fell from 121 to about 100, by naming fewer of them twice. The benchmarks all stay, so the job is hardly cheaper.

| New example | What it had to avoid |
|---|---|
| The README's webhook | A receiver in the background would race the alert, and be left running. It now starts last, in the foreground, and the sink's retry brings the alert. The test gives it a free port |
| The list of malformed messages | Pages run side by side, and the Kafka source is now on another page. So the example names its operator |

Nothing had checked that a link's heading exists. `ManualTest` now does.
