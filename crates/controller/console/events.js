// The table of events.

/** @import { HistoryEvent } from "./api.js" */
import { createButton, createElement, createTable } from "./dom.js";
import { classifyEvent, formatGroup, formatKind, formatRowCount, formatSession } from "./format.js";
import { formatTime, formatUtcTime, TIME_ZONE } from "./time.js";

/** @typedef {Record<"selectEvent" | "undoEvent", (event: HistoryEvent) => void>} EventActions */

/**
 * @param {HistoryEvent[]} events
 * @param {EventActions} actions
 */
export function renderEvents(events, actions) {
  const columnNames = [`Committed (${TIME_ZONE})`, "Event", "Object", "Database", "Rows", ""];
  return createTable(
    "events",
    columnNames,
    events.map((event) => renderEvent(event, actions)),
  );
}

/**
 * @param {HistoryEvent} event
 * @param {EventActions} actions
 */
function renderEvent(event, { selectEvent, undoEvent }) {
  const group = event.group && `(${formatGroup(event)})`;
  const session = formatSession(event);
  const author = event.group === "burst" ? `started by ${session}` : `by ${session}`;
  const canUndo = event.undo || (event.undo_choices && !event.kind.endsWith("_database"));
  const detail = createElement(
    "span",
    { class: "hint" },
    [event.detail, group, session && author].filter(Boolean).join(" "),
  );
  /** @param {string} action */
  const buildAttributes = (action) => ({
    class: `quiet ${action}`,
    "data-key": [action, event.lsn, event.kind, event.table, event.detail].join(),
  });
  return [
    createElement(
      "time",
      { title: formatUtcTime(event.commit_time) },
      formatTime(event.commit_time),
    ),
    createElement("span", { class: `badge ${classifyEvent(event)}` }, formatKind(event)),
    createElement("span", { class: "object" }, event.table ?? "", " ", detail),
    event.database,
    createElement("span", { class: "number" }, formatRowCount(event)),
    createElement(
      "span",
      {},
      canUndo ? createButton("Undo", () => undoEvent(event), buildAttributes("undo")) : "",
      createButton("Restore before", () => selectEvent(event), buildAttributes("restore")),
    ),
  ];
}
