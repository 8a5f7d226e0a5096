# Queues that we cause at senders which do not report them

Subject: Waits and overload. Status: current.

Our own failures must not change an alert. The Java client states its rows' age, but a gateway over HTTP or MQTT does not. Two runs on real nodes showed what that costs: [a freeze](bugs/freeze-loses-alerts-behind-a-gateway.md) changed one alert in fifteen, and [a refusal](bugs/refusal-at-a-limit-raises-false-silent.md) made whole fleets raise `silent`.
Only the chosen options were built. The others lost on the arithmetic below.

## After an outage

A gateway that is busy for a share p of its time needs d p / (1 - p) for the queue of an outage of d.

| Option | Covers | What it costs |
|---|---|---|
| Stand for 3 s more, as before | p up to 0.2, after 11 s | Wrong alerts |
| Keep the lag for as long again | p up to 0.5. The run had 0.625 | Every operator over HTTP waits d longer, queue or not |
| Always count a row's age by its time | Everything | One slow clock lengthens its operator's waits for ever, in a healthy cluster |
| A header for the age | Senders that are changed | It mends nothing for those that exist |
| **Count a row's age, up to a debt that fades over 4d** | p up to 0.8 | Only old or timeless rows lengthen waits, and only after a failure |

The first version took a request's oldest row. In a fleet whose links delay one position in a hundred, nearly every large request has such a row, so it now takes the median.

## Behind a refusal for a limit

A limit can hold for days, and a lone tracker that is turned away looks like a gateway that retries one row.

| Option | Why it lost |
|---|---|
| Treat every such refusal as an outage | One unwanted tracker would switch off its operator's theft alerts for good |
| Treat it as refused backlog, which older nodes understand | The same, and edits would never reach silent devices |
| Stand for every limit | Held positions are freed only by the end of their waits, so that refusal would never end |
| **Go by whether several devices were refused together, and else by whether the operator is still heard** | Chosen. The stand ends after 15 minutes, as the longest wait does |
