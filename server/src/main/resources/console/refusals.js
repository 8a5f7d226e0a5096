// The node's refusals in the console's words. It speaks of options and parameters that the page's user never saw.

/** @type {[RegExp, string][]} */
const PHRASES = [
  [/ \(flags are those of the waypost command\)$/, ""],
  [/, or ask for what is left with partial=true.*/, ""],
  [/; if \w+ is your own property, give --.*/, ""],
  [/[;,] [^;,'"]* --[a-z][^'"]*$/, ""],
  [/with DELETE \/v1\/zones\/\{id\}\/pending$/, 'with "Keep as it is"'],
  [/^all_operators does not go with operator or group$/, '"Every operator" does not go with a group'],
  [/^by must be /, '"Totals by" must be '],
  [/^an id in (devices|add|remove)\b/, "a device's id"],
];

/** @type {Record<string, string>} */
const FIELDS = {
  join_gap_s: "the gap to join, in seconds,",
  free_s: "the free time, in seconds,",
  min_dwell_s: "the least dwell, in seconds,",
  effective_at: "the start",
  effective_until: "the end",
  only_devices: "the list of devices",
  opening_hours: "Opening hours",
};

/** What stands in quotes is the user's own, and stays. @param {string} detail */
export function inPagesWords(detail) {
  return PHRASES.reduce((text, [phrase, plain]) => text.replace(phrase, plain), detail).replace(
    /\B'[^']*'|"[^"]*"|\b[a-z]+(?:_[a-z]+)+\b/g,
    (word) => FIELDS[word] ?? word,
  );
}
