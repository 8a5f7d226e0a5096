// Numbers, spans and times as text. Nothing that a bill may rest on is rounded.

export const clock = { utc: false };

/** @param {number} value */
export function number(value) {
  return Math.round(value).toLocaleString("en");
}

/** @param {number} value @param {string} noun */
export function count(value, noun) {
  return `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** @param {number | undefined} seconds */
export function duration(seconds) {
  if (seconds === undefined) return undefined;
  const millis = Math.round(seconds * 1000);
  const [hours, minutes] = [Math.floor(millis / 3_600_000), Math.floor(millis / 60_000) % 60];
  const parts = [
    hours && `${number(hours)} h`,
    minutes && `${minutes} min`,
    millis % 60_000 && `${(millis % 60_000) / 1000} s`,
  ];
  return parts.filter(Boolean).join(" ") || "0 s";
}

/** With its date and its offset from UTC. @param {string | number | undefined} time */
export function moment(time) {
  if (time === undefined) return undefined;
  const date = new Date(time);
  const offset = clock.utc ? 0 : -date.getTimezoneOffset();
  const shown = new Date(date.getTime() + offset * 60_000).toISOString().replace(/T(.{8}).*/, " $1");
  const span = new Date(Math.abs(offset) * 60_000).toISOString().slice(11, 16);
  return `${shown} ${offset === 0 ? "UTC" : `${offset < 0 ? "−" : "+"}${span}`}`;
}

/** When a day begins on the chosen clock. @param {string} day as 2027-01-05 @param {number} [daysLater] */
export function startOf(day, daysLater = 0) {
  const [year, month, date] = day.split("-").map(Number);
  const millis = clock.utc ? Date.UTC(year, month - 1, date + daysLater) : new Date(year, month - 1, date + daysLater);
  return new Date(millis).toISOString();
}
