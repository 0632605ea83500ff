// Times, counts and events as text. All times are UTC, as in the command line.

/** @import { HistoryEvent } from "./api.js" */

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

/** @param {string | number} time RFC 3339, or milliseconds since the epoch. */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ");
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
  const rows = event.row_count === null ? null : `(${formatRowCount(event)} rows)`;
  return [formatKind(event), event.table, event.detail, rows].filter(Boolean).join(" ");
}

/**
 * Returns the CSS class that colours an event.
 * @param {HistoryEvent} event
 */
export function classifyEvent(event) {
  if (/^(delete|truncate|drop)/.test(event.kind)) return "removal";
  return /^(create|add)/.test(event.kind) ? "addition" : "change";
}
