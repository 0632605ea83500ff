// The dialog that lists the versions of one row.

/** @import { BranchContext } from "./view.js" */
import { buildBranchPath, callApi } from "./api.js";
import { createField, createTextInput, Dialog } from "./dialog.js";
import { createButton, createElement, createParagraph, createTable } from "./dom.js";
import { formatColumns, formatSession, omitCommonStart, shortenText } from "./format.js";
import { openEventRestoreDialog } from "./restore.js";
import { formatTime, formatUtcTime, localizeTimes, TIME_ZONE } from "./time.js";
import { openUndoDialog } from "./undo.js";
import { readView } from "./view.js";

/**
 * @typedef {Record<string, string | null>} Columns
 *
 * @typedef {object} RowVersion
 * @property {string} committed_at
 * @property {string} restore_at
 * @property {string} commit
 * @property {keyof typeof CHANGE_CLASSES} change
 * @property {string | null} role
 * @property {string | null} application_name
 * @property {Columns | null} row
 * @property {string[]} changed_columns
 * @property {Columns} old_values
 *
 * @typedef {object} RowHistory
 * @property {string} database
 * @property {string} table
 * @property {string} condition
 * @property {string[]} columns
 * @property {RowVersion[]} versions
 * @property {Columns | null} earlier_row
 * @property {string} since
 * @property {string | null} next_before
 * @property {string | null} note
 */

const PAGE_SIZE = 20;
const CHANGE_CLASSES = { insert: "addition", update: "change", delete: "removal" };
/** A value is quoted as the console shows it or as in SQL, or else ends before the next column. */
const KEY_PART =
  /\s*([^=]+?)\s*=\s*("(?:[^"\\]|\\.)*"|'(?:[^']|'')*'|.*?)\s*(?:$|[\s,](?=\s*[^\s=,]+\s*=))/gy;

/** @param {string} text */
function parseQuotedValue(text) {
  try {
    return JSON.parse(text);
  } catch {
    throw new Error(
      `In ${text}, write a backslash as \\\\ and a quote as \\", or use single quotes.`,
    );
  }
}

/** @param {string} text Such as `id=42` or `region="north", id=42`. */
function parseKey(text) {
  const parts = [...text.trim().matchAll(KEY_PART)];
  if (parts.length === 0) throw new Error("Write the key as column=value, such as id=42.");
  const entries = parts.map(([, column, value = ""]) => {
    if (/^".*"$/.test(value)) return [column, parseQuotedValue(value)];
    return [column, /^'.*'$/.test(value) ? value.slice(1, -1).replaceAll("''", "'") : value];
  });
  return Object.fromEntries(entries);
}

/** @param {BranchContext} context */
export function openRowDialog(context) {
  const view = readView();
  const tableInput = createTextInput("row-table", {
    value: view.table,
    placeholder: "orders",
    required: "",
  });
  const keyInput = createTextInput("row-key", { placeholder: "id=42", required: "" });
  const databaseInput = createTextInput("row-database", {
    value: view.database || "app",
    required: "",
  });
  const report = createElement("div", { id: "row-report", class: "report", "aria-live": "polite" });

  const olderButton = createElement(
    "button",
    { id: "row-older", type: "button", hidden: "" },
    "Load older versions",
  );
  const clearReport = () => {
    report.replaceChildren();
    olderButton.hidden = true;
  };

  /** @param {RowHistory | null} newer The pages that are on the screen. */
  const loadPage = async (newer) => {
    if (!newer) clearReport();
    const body = {
      table: tableInput.value.trim(),
      key: parseKey(keyInput.value),
      database: databaseInput.value.trim(),
      before: newer?.next_before,
      limit: PAGE_SIZE,
    };
    /** @type {RowHistory} */
    const page = await callApi(buildBranchPath(context, "row-history"), {
      body,
      signal: dialog.signal,
    });
    const history = {
      ...page,
      table: newer?.table ?? page.table,
      condition: newer?.condition ?? page.condition,
      columns: [...new Set([...(newer?.columns ?? []), ...page.columns])],
      versions: [...(newer?.versions ?? []), ...page.versions],
    };
    report.replaceChildren(...renderHistory(context, history));
    olderButton.hidden = !history.next_before;
    olderButton.onclick = async () => {
      olderButton.disabled = true;
      await dialog.runRequest("Searching", () => loadPage(history));
      olderButton.disabled = false;
    };
  };

  const fields = createElement(
    "div",
    { class: "columns" },
    createField("Table", tableInput),
    createField("Key, also of a deleted row", keyInput),
    createField("Database", databaseInput),
  );
  fields.addEventListener("input", clearReport);
  /** @type {Dialog} */
  const dialog = new Dialog({
    title: `History of a row on ${context.branch}`,
    content: [fields, report],
    submitLabel: "Find",
    handleSubmit: () => dialog.runRequest("Searching", () => loadPage(null)),
    isWide: true,
  });
  dialog.cancelButton.before(olderButton);
  dialog.cancelButton.textContent = "Close";
}

/**
 * @param {Columns | null} row
 * @param {string[]} names
 * @param {Columns | null} [otherRow] A long value is shown from just before its first difference from this row's.
 */
function renderValues(row, names, otherRow) {
  const lines = names.flatMap((name) => {
    if (!row || !Object.hasOwn(row, name)) return [];
    const value = omitCommonStart(row[name] ?? null, otherRow?.[name] ?? null);
    return shortenText(formatColumns({ [name]: value }));
  });
  return createElement("code", { class: "values" }, lines.join("\n"));
}

/**
 * @param {BranchContext} context
 * @param {RowHistory} history
 */
function renderHistory(context, history) {
  const { versions, earlier_row, columns, note } = history;
  const rows = versions.map((version) => {
    const { change, committed_at, row, old_values } = version;
    const names = change === "update" ? version.changed_columns : columns;
    return [
      createElement("time", { title: formatUtcTime(committed_at) }, formatTime(committed_at)),
      createElement("span", { class: `badge ${CHANGE_CLASSES[change]}` }, change),
      createElement("span", { class: "session" }, formatSession(version)),
      renderValues(old_values, names, row),
      renderValues(row, names, old_values),
      renderActions(context, history, version),
    ];
  });
  const since = formatTime(history.since);
  const ending = note ? `; ${localizeTimes(note)}` : "";
  return [
    createTable("versions", [`Committed (${TIME_ZONE})`, "Change", "By", "Old", "New", ""], rows),
    versions.length > 0
      ? createParagraph(`These are all changes since ${since}${ending}.`, "hint")
      : createParagraph(`The row has not changed since ${since}${ending}.`, "success"),
    renderValues(versions.length > 0 ? null : earlier_row, columns),
  ];
}

/**
 * @param {BranchContext} context
 * @param {RowHistory} history
 * @param {RowVersion} version
 */
function renderActions(context, { database, table, condition }, version) {
  const { role, application_name, restore_at, commit } = version;
  const event = {
    commit_time: version.committed_at,
    restore_at,
    database,
    kind: version.change,
    table,
    detail: `where ${condition}`,
    row_count: null,
    is_estimate: false,
    lsn: commit,
    role,
    application_name,
    group: null,
    commit_count: 1,
    undo: { branch: context.branch, database, commits: [commit] },
  };
  /** @param {() => void} openDialog */
  const replaceDialog = (openDialog) => () => {
    document.querySelector("dialog")?.dispatchEvent(new Event("close"));
    openDialog();
  };
  const rowSelection = { tables: [table], where: condition };
  const undo = replaceDialog(() =>
    openUndoDialog(context, event, rowSelection, version.changed_columns),
  );
  const restore = replaceDialog(() => openEventRestoreDialog(context, event));
  return createElement(
    "span",
    {},
    createButton("Undo", undo, { class: "quiet undo" }),
    createButton("Restore before", restore, { class: "quiet restore" }),
  );
}
