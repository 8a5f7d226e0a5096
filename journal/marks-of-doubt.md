# Telling users what a clock leaves in doubt

Subject: Order and clocks. Status: current.

Two cases cannot be decided from what arrives: a slow clock that is set right, against a sleep; and a leap of weeks in a recording's last row, against a wrong date.
The engine chose quietly, so a bill could be an hour short or a month long with nothing to show it. Alerts and visits now have `doubtful_s` and `doubtful_time`.

| Where to keep them | Verdict |
|---|---|
| Another flag in an alert's byte of type and flags | That byte is full |
| The unused fourth type, as an escape | The binary feed sends groups as they are stored, so a reader from 0.3.0 would break |
| An attachment, like an amendment | Every reader of alerts would have to join the two |
| **Bytes after a group's last item** | Chosen. A group has a length, so old readers pass over them, and an ordinary group is unchanged |

Only the last was built. A reader that makes objects of a group's alerts now walks its items once more, which we did not measure. It already hashes each of them.

An episode has no spare word, so the device keeps its last 16 doubtful steps, and a stay adds up those after its enter. Summer time is not among them: it lands in our future, so it cannot have passed.
