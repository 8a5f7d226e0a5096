# A second look at the cases that cannot be decided

A bug may be called undecidable only if two real situations with different right answers give the same input. For each case below, a model that did not write its rule looked for a field
that tells the two apart. This was done by reading, and nothing was run.

| The two situations | Fields considered | Finding |
|---|---|---|
| A parked truck's last position jumps: towed, or a glitch | `speed_mps`, `accuracy_m`, `valid` | Each is optional, and multipath moves a fix without changing them. A speed makes towing likelier, but a glitch can have one too. None decides |
| A wrapper's `operator` is a mobile network, or another customer | Whether an operator of that name exists | It would settle most cases. But the answer would tell any key which operators exist, and a customer that has yet to be created would have its rows saved for someone else. Refusing stays right |
| A no-break space in a file's id: the spreadsheet's, or the tracker's | Whether a device with that very id is known | It does decide, and is already used. Only a new id is in doubt |
| An MQTT client hangs up at once: it lost its session, or its link is bad | The DUP flag and packet ids of its first PUBLISH; a DISCONNECT's reason | The first two come after the CONNACK that must answer. The reason is already used |
| A CSV line begins `# `: a comment, or an id | Quotes; the number of fields | Quotes are already used. A row that was commented out has the same fields as a row |
| A printable Kafka key, or `van;charging`: an id or not | Headers; other records of the topic | Neither is bound to say anything of this record |
| A disk was rolled back while its witnesses are down, or the entry was never sent | The files' time of birth, the boot id, the clock | A snapshot of the block device keeps the first, and every restart changes the others. None decides |
| A wiped node that reaches nobody: a first start, or a lost member | The join secret; `--join` | The secret is the same in both. Only `--join` tells, so the manual says always to give it |
| An exported row with no `cluster_time`: saved by 0.1.0, or by 0.2.0 | `received_at` | It decides once the time of the upgrade is known, which the export lacks. So `replay` takes that time as a flag |

The cases of clocks and counters belong to the order stage, and have not had this second look.
