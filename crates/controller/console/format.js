// Counts, durations and events as text.

/** @import { HistoryEvent } from "./api.js" */

const TEXT_LENGTH_MAX = 1000;
const COMMON_START_LENGTH_MAX = 100;
const countFormat = new Intl.NumberFormat("en");
const compactCountFormat = new Intl.NumberFormat("en", { notation: "compact" });

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/** @param {number} count */
export function formatCompactCount(count) {
  return compactCountFormat.format(count);
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {Record<string, string | null>} values Column values by name. */
export function formatColumns(values) {
  const formatValue = (/** @type {string | null} */ value) =>
    value === null ? "NULL" : JSON.stringify(value);
  return Object.entries(values)
    .map(([name, value]) => `${name}=${formatValue(value)}`)
    .join(" ");
}

/** @param {string} text */
export function shortenText(text) {
  return text.length > TEXT_LENGTH_MAX ? `${text.slice(0, TEXT_LENGTH_MAX)}…` : text;
}

/**
 * Keeps the first difference between two long texts in the part that `shortenText` leaves.
 * @param {string | null} text
 * @param {string | null} other
 */
export function omitCommonStart(text, other) {
  if (text === null || other === null) return text;
  let length = 0;
  while (length < text.length && text[length] === other[length]) length++;
  return length > 3 * COMMON_START_LENGTH_MAX
    ? `…${text.slice(length - COMMON_START_LENGTH_MAX)}`
    : text;
}

/** @param {{role: string | null, application_name: string | null}} commit */
export function formatSession({ role, application_name }) {
  return [role, application_name].filter(Boolean).join(" / ");
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds % 3600 === 0) return `${seconds / 3600} h`;
  return seconds % 60 === 0 ? `${seconds / 60} min` : `${seconds} s`;
}

/** @param {HistoryEvent} event */
export function formatKind(event) {
  return event.kind.replace("_", " ");
}

/** @param {HistoryEvent} event */
export function formatRowCount(event) {
  if (event.row_count === null) return "";
  return `${event.is_estimate ? "~" : ""}${formatCount(event.row_count)}`;
}

/** @param {HistoryEvent} event */
export function formatEvent(event) {
  const rows =
    event.row_count === null
      ? null
      : `(${formatRowCount(event)} ${event.row_count === 1 ? "row" : "rows"})`;
  return [formatKind(event), event.table, event.detail, rows].filter(Boolean).join(" ");
}

/** @param {HistoryEvent} event Part of a burst or a migration. */
export function formatGroup(event) {
  return `${event.group} of ${formatQuantity(event.commit_count, "commit")}`;
}

/**
 * Returns the CSS class that colours an event.
 * @param {HistoryEvent} event
 */
export function classifyEvent(event) {
  if (/^(delete|truncate|drop)/.test(event.kind)) return "removal";
  return /^(create|add)/.test(event.kind) ? "addition" : "change";
}
