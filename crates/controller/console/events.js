// The table of events.

/** @import { History, HistoryEvent } from "./api.js" */
import { createButton, createElement } from "./dom.js";
import { classifyEvent, formatKind, formatRowCount, formatTime } from "./format.js";

/**
 * @param {History} history
 * @param {{selectEvent: (event: HistoryEvent) => void, loadOlder: () => void}} actions
 * @returns {HTMLElement[]}
 */
export function renderEvents({ events, next_until }, { selectEvent, loadOlder }) {
  if (events.length === 0 && next_until === null) {
    const text = "No schema change, truncation, or large delete or update in this period.";
    return [createElement("p", { class: "hint" }, text)];
  }
  const header = createElement(
    "tr",
    {},
    ...["Committed", "Event", "Object", "Database"].map((name) => createElement("th", {}, name)),
    createElement("th", { class: "number" }, "Rows"),
  );
  const body = createElement("tbody");
  for (const event of events) body.append(renderEvent(event, () => selectEvent(event)));
  const table = createElement("table", {}, createElement("thead", {}, header), body);
  return next_until === null ? [table] : [table, createButton("Load older events", loadOlder)];
}

/**
 * @param {HistoryEvent} event
 * @param {() => void} select
 */
function renderEvent(event, select) {
  const time = createElement("time", { title: event.commit_time }, formatTime(event.commit_time));
  const badge = createElement(
    "span",
    { class: `badge ${classifyEvent(event)}` },
    formatKind(event),
  );
  const detail = createElement("span", { class: "hint" }, event.detail ?? "");
  return createElement(
    "tr",
    {},
    createElement("td", {}, time),
    createElement("td", {}, badge),
    createElement("td", { class: "object" }, event.table ?? "", " ", detail),
    createElement("td", {}, event.database),
    createElement("td", { class: "number" }, formatRowCount(event)),
    createElement("td", {}, createButton("Restore to just before", select, { class: "quiet" })),
  );
}
