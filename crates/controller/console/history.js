// Loads a branch's activity and events, and connects the timeline and the table to the dialogs.

/** @import { Activity, History, HistoryEvent, Interval } from "./api.js" */
/** @import { BranchContext, View } from "./view.js" */
import { buildBranchPath, callApi, listEvents } from "./api.js";
import {
  bindForm,
  clearNotice,
  createButton,
  createParagraph,
  getElement,
  showNotice,
  updateChildren,
} from "./dom.js";
import { renderEvents } from "./events.js";
import {
  classifyEvent,
  formatCount,
  formatDuration,
  formatEvent,
  formatGroup,
  formatQuantity,
} from "./format.js";
import { openEventRestoreDialog, openRestoreDialog } from "./restore.js";
import { formatTime } from "./time.js";
import { renderTimeline } from "./timeline.js";
import { openUndoDialog } from "./undo.js";
import { changeView, reloadView } from "./view.js";

/** Each label with its `since`. The API limits an empty one to the retention window. */
const PERIODS = Object.entries({
  "5 min": "5 minutes ago",
  "1 h": "1 hour ago",
  "6 h": "6 hours ago",
  "24 h": "24 hours ago",
  All: "",
});
const PIXELS_PER_INTERVAL = 5;
const MARKER_COUNT_MIN = 1000;
const TABLE_PAGE_SIZE = 100;
const FILTER_DELAY_MILLISECONDS = 300;

const timeline = getElement("timeline", HTMLElement);
const eventsElement = getElement("events", HTMLElement);
const markerNote = getElement("marker-note", HTMLElement);
const periodLabel = getElement("zoomed-period", HTMLElement);
const filterForm = getElement("event-filter", HTMLFormElement);
const tableInput = getElement("table", HTMLInputElement);
const allCommitsInput = getElement("all-commits", HTMLInputElement);

/**
 * What is on the screen. The table's handlers read it when they run, because a refresh keeps equal
 * elements.
 * @type {{context: BranchContext, activity: Activity, history: History} | null}
 */
let loaded = null;
let rowCountMax = TABLE_PAGE_SIZE;
let filterTimer = 0;

/** @type {import("./events.js").EventActions} */
const actions = {
  selectEvent: (event) => loaded && openEventRestoreDialog(loaded.context, event),
  undoEvent: (event) => loaded && openUndoDialog(loaded.context, event),
};

/**
 * Removes the controls of the previous view, which would act on its branch.
 * @param {View} view
 */
export function resetHistory(view) {
  loaded = null;
  rowCountMax = TABLE_PAGE_SIZE;
  markerNote.textContent = "";
  periodLabel.textContent = "";
  showHistoryPlaceholder("Loading…", "loading");
  const periodButtons = PERIODS.map(([label, since]) =>
    createButton(label, () => changeView({ since, until: "" }), {
      "aria-pressed": String(view.since === since && !view.until),
      "data-key": label,
    }),
  );
  updateChildren(getElement("periods", HTMLElement), ...periodButtons);
  if (tableInput.value.trim() !== view.table) tableInput.value = view.table;
  allCommitsInput.checked = view.all_commits === "true";
}

/**
 * Has no effect once the view's history is on the screen.
 * @param {string} text
 * @param {string} className
 */
export function showHistoryPlaceholder(text, className) {
  if (loaded) return;
  for (const element of [timeline, eventsElement])
    element.replaceChildren(createParagraph(text, className));
}

/**
 * @param {BranchContext} context
 * @param {View} view
 * @param {AbortSignal} signal
 */
export async function loadHistory(context, view, signal) {
  const { since, until, table: search, all_commits } = view;
  const intervals = String(Math.min(Math.ceil(timeline.clientWidth / PIXELS_PER_INTERVAL), 1000));
  const eventCount = Math.max(rowCountMax, MARKER_COUNT_MIN);
  /** @type {[Activity, History]} */
  const [activity, history] = await Promise.all([
    callApi(buildBranchPath(context, "activity"), { query: { since, until, intervals }, signal }),
    listEvents(context, { query: { since, until, search, all_commits }, signal }, eventCount),
  ]);
  signal.throwIfAborted();
  loaded = { context, activity, history };
  drawTimeline();
  const isZoomed = until || !PERIODS.some((period) => period[1] === since);
  if (isZoomed)
    periodLabel.textContent = `${formatTime(activity.since)} to ${formatTime(activity.until)}`;
  getElement("timeline-unit", HTMLElement).textContent =
    `rows per ${formatDuration(activity.interval_seconds)}`;
  markerNote.textContent =
    history.next_until &&
    `The newest ${formatCount(history.events.length)} events have markers. Zoom in to see older ones.`;
  updateChildren(
    eventsElement,
    ...renderHiddenDeletes(view, activity, history),
    ...renderEventList(view, history),
  );
}

function drawTimeline() {
  if (!loaded) return;
  const { context, activity, history } = loaded;
  renderTimeline(timeline, activity, history.events, {
    selectInstant: (time) => openRestoreDialog(context, time),
    selectEvent: (event) => openEventRestoreDialog(context, event),
    selectInterval: (interval) =>
      offerIntervalRestore(context, activity, interval).catch((error) => showNotice(error.message)),
    selectPeriod: (since, until) => changeView({ since, until }),
  });
}

/**
 * Returns the number of deleted rows in `intervals` that no event of `events` accounts for.
 * @param {Interval[]} intervals
 * @param {HistoryEvent[]} events
 */
function countUnlistedDeletes(intervals, events) {
  const deletes = events.filter(({ kind }) => kind === "delete");
  return (
    intervals.reduce((sum, interval) => sum + interval.deleted_row_count, 0) -
    deletes.reduce((sum, event) => sum + (event.row_count ?? 0), 0)
  );
}

/**
 * Returns a note if the timeline has deleted rows that the complete list of events omits.
 * @param {View} view
 * @param {Activity} activity
 * @param {History} history
 */
function renderHiddenDeletes(view, activity, { events, next_until }) {
  const rowCount = countUnlistedDeletes(activity.intervals, events);
  if (view.all_commits || next_until || rowCount <= 0) return [];
  // The timeline counts the rows of all tables.
  const amount = view.table
    ? ""
    : `In this period they removed ${formatQuantity(rowCount, "row")}. `;
  const note = createParagraph(
    `Deletes that are small, or routine for their table, are no events. ${amount}`,
    "hint",
  );
  note.id = "hidden-deletes";
  note.append(createButton("List them", () => changeView({ all_commits: "true" })));
  return [note];
}

/**
 * @param {View} view
 * @param {History} history
 */
function renderEventList(view, { events, next_until }) {
  if (events.length === 0) {
    const kinds = view.all_commits
      ? "delete or update"
      : "schema change, truncation, or unusually large delete or update";
    const filter = view.table ? ` of a table whose name contains "${view.table}"` : "";
    return [createParagraph(`No ${kinds}${filter} in this period.`, "hint")];
  }
  const table = renderEvents(events.slice(0, rowCountMax), actions);
  if (events.length <= rowCountMax && next_until === null) return [table];
  const loadOlder = () => {
    button.classList.add("loading");
    rowCountMax += TABLE_PAGE_SIZE;
    reloadView();
  };
  const button = createButton("Load older events", loadOlder, { "data-key": "older" });
  return [table, button];
}

/**
 * Offers an instant before every row that a bar has deleted: before its first destructive event if
 * its events account for all of them, and else before the whole bar, or the burst that it is part of.
 * Its events are read again, because those on the screen are filtered and limited in number.
 * @param {BranchContext} context
 * @param {Activity} activity
 * @param {Interval} interval
 */
async function offerIntervalRestore(context, activity, interval) {
  const link = location.hash;
  const start = Date.parse(interval.start);
  const since = new Date(start - 1).toISOString().replace("Z", "999Z");
  const until = new Date(start + activity.interval_seconds * 1000).toISOString();
  showNotice("Reading the events of this bar…");
  const page = await listEvents(context, { query: { since, until } }, Infinity);
  clearNotice();
  if (location.hash !== link || document.querySelector("dialog")) return;
  const destructive = page.events.filter((event) => classifyEvent(event) !== "addition");
  const events = destructive.filter(({ commit_time }) => commit_time > since);
  // Only a group of commits begins before the bar. It can be hours of ordinary traffic.
  const earlierGroup = destructive.findLast(({ commit_time }) => commit_time <= since);
  const first = events.at(-1);
  if (!first && earlierGroup) return openEventRestoreDialog(context, earlierGroup);
  // A burst's count includes its rows in later bars.
  const counted = events.filter(({ group }) => group !== "burst");
  if (first && !earlierGroup && countUnlistedDeletes([interval], counted) <= 0)
    return openEventRestoreDialog(context, first);
  let description = `Just before the ${formatQuantity(interval.commit_count, "commit")} of this bar`;
  if (earlierGroup)
    description += `. The copy has the start of a ${formatGroup(earlierGroup)} that began earlier: ${formatEvent(earlierGroup)}`;
  // The first event's group may have begun before the bar too.
  openRestoreDialog(
    context,
    first && first.restore_at < since ? first.restore_at : since,
    description,
  );
}

function applyFilter() {
  clearTimeout(filterTimer);
  changeView({
    table: tableInput.value.trim(),
    all_commits: allCommitsInput.checked ? "true" : "",
  });
}

bindForm(filterForm, applyFilter);
filterForm.addEventListener("input", () => {
  clearTimeout(filterTimer);
  filterTimer = setTimeout(applyFilter, FILTER_DELAY_MILLISECONDS);
});
addEventListener("resize", drawTimeline);
