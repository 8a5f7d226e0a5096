/// The rules, as a deterministic state machine. `docs/concepts` and `docs/internals` state them.
///
/// `Engine`, a `ShardEngine`, and `Replay` are the ways in. Each package depends only on those
/// below it.
///
/// | Package | Job |
/// |---|---|
/// | `slice` | A shard as several engines, above them all |
/// | `query` | Questions |
/// | `pipeline` | Takes rows and ticks through the stages |
/// | `silence` | Waits, and what is presumed when no position comes |
/// | `mend` | Stragglers |
/// | `order` | Runs, holes and late backlogs |
/// | `clock` | Sane times |
/// | `judge` | Which positions to believe, and which zones they are in |
/// | `edit` | Changes to zones |
/// | `episode` | Enters, lingers and exits |
/// | `state` | Devices and operators |
/// | `track` | The filter |
/// | `sequence` | Positions and their places |
/// | `storage` | Writing and reading state |
/// | `tick` | What an entry says, and the rules' numbers |
package dev.waypost.engine;
