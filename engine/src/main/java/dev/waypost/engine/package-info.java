/// The rules, as a deterministic state machine. `docs/alerts.md` and `docs/order.md` state them.
///
/// | Job | Classes |
/// |---|---|
/// | The outside | `Engine`, `Tick`, `Replay`, `Queries`, `Snapshot`, `Counter`, `Spill` |
/// | A position's way | `Arrivals`, `Counters`, `Sequencer`, `Timeline`, `Tracker`, `Judge`, `Transitions` |
/// | Order | `Gaps`, `Backlog`, `Epochs`; for late positions `Outages`, `LateVisits` |
/// | Zones | `Episodes`, `Margins`, `Docks`, `Edits` |
/// | Time's way | `Schedule`, `Timers`, `Waits`, `Sweep`, `Silence`, `Rehearsal` |
/// | State | `World`, `Operator`, `Rows`, `Device`, `DeviceRow`, `Extras`, `DeviceTable` |
package dev.waypost.engine;
