/// Keeps a shard's visits as they would have been had every position come in time.
///
/// Every replica notes in its `Dossiers` which stretches of track late positions have touched. The
/// owner's `Agenda` says when to look at each. A `Review` then judges the `SavedTrack` again in an
/// engine of its own, and a `Splice` compares the result with the published visits. The differences
/// are logged as a `Verdict`, which every replica applies. `LocalRecord` does it all for `replay`.
package dev.waypost.record;
