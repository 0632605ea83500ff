// Times in the browser's time zone. `Date` has milliseconds only, so fractions are copied as text.

const MINUTE_MILLISECONDS = 60_000;
const DAY_MILLISECONDS = 86_400_000;
const DATE_TIME =
  /^(\d{4}-\d\d-\d\d)(?:T|\s+)(\d\d?:\d\d)(?:(:\d\d)([.,]\d+)?)?\s*(Z|UTC|[+-]\d\d(?::?\d\d)?)?$/;

export const TIME_ZONE = new Intl.DateTimeFormat().resolvedOptions().timeZone;

/** @param {string | number} time RFC 3339, or milliseconds since the epoch. */
export function getOffsetMilliseconds(time) {
  return -new Date(time).getTimezoneOffset() * MINUTE_MILLISECONDS;
}

/** @param {number} offset In milliseconds. */
function formatOffset(offset) {
  return (offset < 0 ? "-" : "+") + new Date(Math.abs(offset)).toISOString().slice(11, 16);
}

/**
 * @param {string | number} time
 * @param {number} offset
 */
export function formatTime(time, offset = getOffsetMilliseconds(time)) {
  return new Date(new Date(time).getTime() + offset).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {string} time */
function getFraction(time) {
  return time.match(/\.\d+/)?.[0] ?? "";
}

/** @param {string} time */
export function formatExactTime(time) {
  return `${formatTime(time)}${getFraction(time)} ${formatOffset(getOffsetMilliseconds(time))}`;
}

/** @param {string} text Has times as the controller prints them. */
export function localizeTimes(text) {
  return text.replace(/\d{4}-\d\d-\d\dT[\d:]{8}\.\d{6}Z/g, formatExactTime);
}

/** @param {string} time */
export function formatUtcTime(time) {
  return `${formatTime(time, 0)}${getFraction(time)} UTC`;
}

/**
 * Returns the UTC offset of a local time. Throws if a clock change skips or repeats that time.
 * @param {string} localTime
 */
function findLocalOffset(localTime) {
  const time = Date.parse(`${localTime}Z`);
  const nearbyOffsets = [time - DAY_MILLISECONDS, time + DAY_MILLISECONDS].map(
    getOffsetMilliseconds,
  );
  const [offset, otherOffset] = [...new Set(nearbyOffsets)].filter(
    (offset) => getOffsetMilliseconds(time - offset) === offset,
  );
  if (offset !== undefined && otherOffset === undefined) return formatOffset(offset);
  const choices = nearbyOffsets.map(formatOffset).join(" or ");
  throw new Error(`A clock change in ${TIME_ZONE} skips or repeats this time. Append ${choices}.`);
}

/**
 * Converts a date and time, local unless it has an offset, to RFC 3339. Returns `null` for other
 * text, such as "10 minutes ago", which the controller parses.
 * @param {string} text
 */
export function parseTime(text) {
  const match = DATE_TIME.exec(text.trim().toUpperCase());
  if (!match) return null;
  const [, date, clock = "", seconds = ":00", fraction = "", zone] = match;
  const localTime = `${date}T${clock.padStart(5, "0")}${seconds}${fraction.replace(",", ".")}`;
  // `Date` accepts February 30 as a day of March.
  if (new Date(`${localTime}Z`).toJSON()?.slice(0, 10) !== date) return null;
  if (!zone) return localTime + findLocalOffset(localTime);
  const minutes = zone.length > 3 ? zone.slice(-2) : "00";
  const time = localTime + (/^[+-]/.test(zone) ? `${zone.slice(0, 3)}:${minutes}` : "Z");
  return Number.isNaN(Date.parse(time)) ? null : time;
}
