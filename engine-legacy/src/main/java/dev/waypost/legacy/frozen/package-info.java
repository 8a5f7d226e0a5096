/// The engine of release 0.3.0, which also has the rules of 0.1.0 and 0.2.0. Nothing may change
/// here but who has access to a member. `UpgradeTest` holds it to what those releases gave.
///
/// `Engine` is the way in. Each package depends only on those below it.
///
/// | Package | Job |
/// |---|---|
/// | `query` | Questions |
/// | `pipeline` | Takes rows and ticks through the stages |
/// | `silence` | Waits, and what is presumed when no position comes |
/// | `order` | Gaps and late backlogs |
/// | `clock` | Counters and clocks |
/// | `judge` | Which positions to believe, and which zones they are in |
/// | `edit` | Changes to zones |
/// | `episode` | Enters, lingers and exits |
/// | `state` | Devices and operators |
/// | `track` | The filter |
/// | `sequence` | Positions and their places |
/// | `storage` | Writing and reading state |
/// | `tick` | What an entry says, and the rules' numbers |
package dev.waypost.legacy.frozen;
