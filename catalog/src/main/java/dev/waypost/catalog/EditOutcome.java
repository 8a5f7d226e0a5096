package dev.waypost.catalog;

/// What one record of the catalog's log did. It is the same on every node.
///
/// @param version the record's number, which is also the id of the edit
/// @param changed the number of its zones that made a revision
/// @param unchanged the number of its zones that were already as given
/// @param currentRevision after [Status#PRECONDITION_FAILED], the zone's revision; 0 if it has
///   none. After [Status#LOCKED], which of the edit's states was refused, counted from 0
public record EditOutcome(
    long version, Status status, int changed, int unchanged, int currentRevision) {
  /// Snapshots hold the ordinals.
  public enum Status {
    APPLIED,
    /// Not an edit: operator settings, or zones that wait for their commit.
    NO_EDIT,
    /// The zone was not at the revision that the edit expected.
    PRECONDITION_FAILED,
    /// The record named what this generation of the catalog does not have: a stage, handles or a
    /// horizon.
    INCOMPLETE,
    /// An operator's key would have locked a zone, or changed a time for which one is or was
    /// locked. Or a pending revision of an operator's would have ended the admin key's new lock.
    LOCKED
  }

  public boolean applied() {
    return status == Status.APPLIED;
  }
}
