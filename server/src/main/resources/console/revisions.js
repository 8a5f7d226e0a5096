// Which of a zone's revisions ever governed. One that was replaced or cancelled while it was pending never did.

/** When it took over, which is never before it was saved. @param {Revision} revision */
export function begunMillis({ effective_at: effective, edited_at: saved }) {
  return Math.max(Date.parse(saved), Date.parse(effective ?? saved));
}

/** Whether it has yet to begin. @param {{effective_at?: string}} dated a revision, or a zone's properties */
export function isToCome(dated) {
  return Date.parse(dated.effective_at ?? "") > Date.now();
}

/**
 * The revision `last`, or else the newest, then the one that it took over from, and so on.
 * @param {Revision[]} revisions oldest first, less those that retention has dropped @param {number} last
 */
export function lineage(revisions, last = Infinity) {
  /** @type {Revision[]} */
  const line = [];
  for (const each of revisions.filter(({ revision }) => revision <= last).reverse()) {
    const next = line.at(-1);
    if (!next || !each.effective_at || Date.parse(each.effective_at) < begunMillis(next)) line.push(each);
  }
  return line;
}
