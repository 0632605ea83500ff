// The dialog that previews and applies the undo of an event.

/** @import { HistoryEvent } from "./api.js" */
/** @import { Columns } from "./differences.js" */
/** @import { BranchContext } from "./view.js" */
import { ApiError, hasErrorCode, isRefusal, listBranches, streamEntries } from "./api.js";
import { Dialog } from "./dialog.js";
import { createButton, createElement, createParagraph, createTable, showNotice } from "./dom.js";
import {
  formatColumns,
  formatCount,
  formatEvent,
  formatGroup,
  formatQuantity,
  formatSession,
} from "./format.js";
import { findBranch } from "./lineage.js";
import { openEventRestoreDialog } from "./restore.js";
import { formatTime } from "./time.js";
import { reloadView } from "./view.js";

/**
 * @typedef {{table: string, inserted: number, updated: number, deleted: number}} UndoTable
 *
 * @typedef {object} UndoResult
 * @property {boolean} is_applied
 * @property {string[]} schema_changes
 * @property {string[]} left_out_schema_changes
 * @property {UndoTable[]} tables
 * @property {UndoTable[]} left_out
 * @property {{table: string, key: Columns, old: Columns | null, new: Columns | null}[]} [rows]
 * @property {{table: string, column: string, action: string, value: string | null}[]} [columns]
 * @property {{sequence: string, column: string | null, value: number}[]} [lagging_sequences]
 * @property {{role: string | null, application_name: string | null, commit_count: number}[]} [sessions]
 * @property {number} conflict_count
 * @property {{table: string, key: Record<string, string | null>, reason: string}[]} conflicts
 * @property {number} dependent_row_count
 * @property {number} already_reversed_row_count
 * @property {object} [error] Present if conflicts prevent the undo.
 */

/**
 * @param {BranchContext} context
 * @param {HistoryEvent} event
 * @param {object} [rowSelection] The part of the request that limits it to one row.
 * @param {string[]} columnNames The columns of that row which the event has updated.
 */
export function openUndoDialog(context, event, rowSelection, columnNames = []) {
  const report = createElement("div", {
    id: "undo-report",
    class: "report",
    "aria-live": "polite",
  });
  const mergeInput = createElement("input", { id: "undo-merge", type: "checkbox" });
  const skipInput = createElement("input", { id: "undo-skip", type: "checkbox" });
  const conflictOptions = createElement(
    "div",
    { hidden: "" },
    createElement(
      "label",
      { class: "checkbox" },
      mergeInput,
      "Merge rows whose later writes changed only other columns",
    ),
    createElement(
      "label",
      { class: "checkbox" },
      skipInput,
      "Skip the conflicting rows, and undo the others",
    ),
  );
  const rowInput = createElement("input", { id: "undo-row", type: "checkbox", checked: "" });
  const rowOption = createElement(
    "label",
    { class: "checkbox" },
    rowInput,
    "Only this row, and no other change of the transaction",
  );
  rowOption.hidden = !rowSelection;
  const columnInputs = (columnNames.length > 1 ? columnNames : []).map((value) =>
    createElement("input", { class: "undo-kept-column", type: "checkbox", value }),
  );
  const columnOptions = columnInputs.map((input) =>
    createElement(
      "label",
      { class: "checkbox" },
      input,
      `Keep the current value of ${input.value}`,
    ),
  );
  conflictOptions.append(...columnOptions);
  const path = ["tenants", context.tenant, "undo"];
  let undo = event.undo;
  const getSelection = () => ({
    ...undo,
    ...(rowInput.checked ? rowSelection : {}),
    ignore_columns: columnInputs
      .filter(({ checked }) => checked)
      .map(({ value }) => `"${value.replaceAll('"', '""')}"`),
  });
  let canApply = false;
  let shownConflictCount = 0;

  /** @param {{progress?: {step: string, row_count: number}}} entry */
  const showProgress = ({ progress }) => {
    if (progress)
      dialog.showProgress(`${progress.step}: ${formatQuantity(progress.row_count, "row")}`);
  };

  /** @param {"preview" | "apply"} mode */
  const requestUndo = async (mode) => {
    const isApply = mode === "apply";
    const body = {
      ...getSelection(),
      mode,
      merge_columns: mergeInput.checked,
      skip_conflicts: skipInput.checked,
      conflict_count_max: isApply && skipInput.checked ? shownConflictCount : undefined,
    };
    const options = {
      body,
      expected: findBranch(context),
      signal: isApply ? undefined : dialog.signal,
    };
    report.replaceChildren();
    const response = streamEntries(path, options, "result", showProgress);
    /** @type {UndoResult} */
    const result = await (isApply ? dialog.trackOutcome("undo", response) : response);
    report.replaceChildren(...renderResult(result));
    shownConflictCount = result.conflict_count;
    canApply = !result.is_applied && !result.error && hasChanges(result);
    if (result.conflict_count > 0) conflictOptions.hidden = false;
    if (!isApply) return;
    if (!result.is_applied) {
      skipInput.checked = false;
      const message =
        "More rows conflict than the preview showed, so this attempt changed nothing.";
      throw new ApiError({ code: "conflict", message });
    }
    for (const element of [conflictOptions, rowOption, ...choices]) element.hidden = true;
    dialog.submitButton.hidden = true;
    dialog.cancelButton.textContent = "Close";
    if (dialog.signal.aborted) showNotice(`Applied the undo of ${formatEvent(event)}.`);
    reloadView();
  };

  const openRestore = () => {
    dialog.closeDialog();
    openEventRestoreDialog(context, event);
  };

  /** @param {unknown} error The failure of a preview, or a refusal that has left no report. */
  const offerNextStep = (error) => {
    const button = hasErrorCode(error, "irreversible")
      ? createButton("Restore to just before", openRestore)
      : createButton("Try again", previewUndo);
    dialog.errorElement.append(button);
  };

  const previewUndo = async () => {
    canApply = false;
    const error = await dialog.runRequest("Preparing the preview", () => requestUndo("preview"));
    dialog.submitButton.disabled = !canApply;
    if (error) offerNextStep(error);
  };

  /** A repetition is refused once the branch has lost its name. A preview under its new name tells the outcome. */
  const findEarlierOutcome = async () => {
    const id = findBranch(context)?.branch_id;
    const branch = (await listBranches(context.tenant)).find(({ branch_id }) => branch_id === id);
    if (branch?.branch === context.branch) return;
    if (!branch) {
      return dialog.showEarlierOutcome(
        `${context.branch} has been deleted, so no live branch has this undo. After an undelete, its preview tells whether it was applied.`,
      );
    }
    const body = { ...getSelection(), branch: branch.branch, mode: "preview" };
    const options = { body, expected: branch, signal: dialog.signal };
    /** @type {UndoResult} */
    const result = await streamEntries(path, options, "result", showProgress);
    const isApplied =
      result.already_reversed_row_count > 0 || !(hasChanges(result) || result.error);
    dialog.showEarlierOutcome(
      `The undo was ${isApplied ? "" : "not "}applied to the branch that is now ${branch.branch}.`,
    );
  };

  const applyUndo = async () => {
    const error = await dialog.runChange("Applying the undo", async () => {
      try {
        await requestUndo("apply");
      } catch (error) {
        if (isRefusal(error) && dialog.isOutcomeUnknown()) await findEarlierOutcome();
        throw error;
      }
    });
    // A refusal outdates the preview. After a lost response, the repetition tells the outcome.
    if (isRefusal(error) && !report.hasChildNodes()) {
      canApply = false;
      offerNextStep(error);
    }
    dialog.submitButton.disabled = !canApply;
    if (!canApply) dialog.cancelButton.focus();
  };

  const transaction = rowSelection ? "the transaction" : "the whole transaction";
  const commits = event.group ? `the ${formatGroup(event)}` : transaction;
  const choices = renderChoices(event, (selection) => {
    undo = selection;
    skipInput.checked = false;
    void previewUndo();
  });
  const scope = `in database ${event.database} on ${context.branch}`;
  const time = formatTime(event.commit_time);
  const description =
    event.group === "burst"
      ? `Reverses ${commits} from ${time} ${scope}: each ${event.kind} of that table in its period, by any session.`
      : `Reverses ${undo ? "" : "the chosen commits of "}${commits} at ${time} ${scope}, and keeps every other commit.`;
  const dialog = new Dialog({
    title: `Undo ${formatEvent(event)}`,
    content: [createParagraph(description, "hint"), ...choices, rowOption, conflictOptions, report],
    submitLabel: "Apply undo",
    handleSubmit: applyUndo,
    isWide: true,
  });
  conflictOptions.addEventListener("change", previewUndo);
  rowOption.addEventListener("change", previewUndo);
  if (undo) void previewUndo();
  else dialog.submitButton.disabled = true;
}

/**
 * Returns the options of an event that has no default undo. None is selected.
 * @param {HistoryEvent} event
 * @param {(selection: {branch: string}) => void} selectUndo
 */
function renderChoices({ undo, undo_choices }, selectUndo) {
  if (undo || !undo_choices) return [];
  const options = /** @type {const} */ ([
    ["all_commits", "All commits: the session served only this migration"],
    ["schema_commits", "Only the commits with DDL or a write of the migration tool's table"],
  ]).flatMap(([name, label]) => {
    const selection = undo_choices[name];
    if (!selection) return [];
    const input = createElement("input", { type: "radio", name: "undo-choice", value: name });
    input.addEventListener("change", () => selectUndo(selection));
    return [createElement("label", { class: "checkbox" }, input, label)];
  });
  const text =
    "Some commits only changed rows. Behind a transaction pooler or in an application's session, they may be other clients' work.";
  return [createParagraph(text, "warning"), ...options];
}

/** @param {UndoResult} result */
function hasChanges({ schema_changes, tables }) {
  return (
    schema_changes.length > 0 ||
    tables.some(({ inserted, updated, deleted }) => inserted + updated + deleted > 0)
  );
}

/** @param {UndoResult} result */
function hasLeftOutChanges({ left_out, left_out_schema_changes }) {
  return left_out.length + left_out_schema_changes.length > 0;
}

/** @param {UndoResult} result */
function renderStatus(result) {
  const conflicts = formatQuantity(result.conflict_count, "conflicting row");
  if (result.error)
    return createParagraph(`The undo is blocked by ${conflicts}. Nothing has changed.`, "warning");
  const exceptions = [
    result.conflict_count > 0 && conflicts,
    hasLeftOutChanges(result) && "the changes that are left out",
  ].filter(Boolean);
  const skipped = exceptions.length > 0 ? `, except for ${exceptions.join(" and ")}` : "";
  if (!hasChanges(result)) return createParagraph(`There is nothing to undo${skipped}.`, "warning");
  const text = result.is_applied
    ? `The undo is applied${skipped}.`
    : `The undo can be applied${skipped}. Nothing has changed yet.`;
  return createParagraph(text, "success");
}

/**
 * @param {string[]} schemaChanges
 * @param {UndoTable[]} tables
 * @param {boolean} isApplied
 */
function renderChanges(schemaChanges, tables, isApplied) {
  const countNames = isApplied
    ? ["Inserted", "Updated", "Deleted"]
    : ["To insert", "To update", "To delete"];
  const rows = tables.map(({ table, inserted, updated, deleted }) => [
    table,
    ...[inserted, updated, deleted].map(formatCount),
  ]);
  return [
    createTable(
      "schema-changes",
      ["Schema change"],
      schemaChanges.map((change) => [change]),
    ),
    createTable("counts", ["Table", ...countNames], rows),
  ];
}

/** @param {UndoResult} result */
function renderSessions({ sessions = [] }) {
  const rows = sessions.map((it) => [formatSession(it) || "Unknown", formatCount(it.commit_count)]);
  const table = createTable("sessions", ["Session whose commits are reversed", "Commits"], rows);
  const text =
    "These commits come from several sessions. To reverse only those of one, use bunting undo with --role or --application.";
  return sessions.length > 1 ? [createParagraph(text, "warning"), table] : [table];
}

/** @param {UndoResult} result */
function renderOmittedRows({ conflicts, conflict_count, ...result }) {
  const omittedCounts = {
    "Skipped because they depend on a conflicting row": result.dependent_row_count,
    "Already reversed by an earlier undo": result.already_reversed_row_count,
  };
  /** @type {HTMLElement[]} */
  const elements = Object.entries(omittedCounts)
    .filter(([, count]) => count > 0)
    .map(([reason, count]) => createParagraph(`${reason}: ${formatQuantity(count, "row")}.`));
  if (conflict_count > 0) {
    const suffix = conflicts.length < conflict_count ? `: the first ${conflicts.length}` : "";
    const rows = conflicts.map(({ table, key, reason }) => [
      table,
      createElement("code", {}, formatColumns(key)),
      reason,
    ]);
    elements.push(
      createElement("h3", {}, `Conflicts${suffix}`),
      createTable("conflicts", ["Table", "Row", "Reason"], rows),
    );
  }
  return elements;
}

/** @param {UndoResult} result */
function renderResult(result) {
  const { left_out, left_out_schema_changes } = result;
  /** @type {HTMLElement[]} */
  const elements = [
    renderStatus(result),
    ...renderSessions(result),
    ...renderOmittedRows(result),
    ...renderChanges(result.schema_changes, result.tables, result.is_applied),
    createTable(
      "undone-rows",
      ["Row (the first 100 at most)", "Values that the commits left", "Values after the undo"],
      (result.rows ?? []).map((row) => [
        `${row.table} ${formatColumns(row.key)}`,
        ...[row.new, row.old].map((it) =>
          createElement("code", {}, it ? formatColumns(it) : "no row"),
        ),
      ]),
    ),
    createTable(
      "changed-columns",
      ["Column that changed since", "Its values are", "Value"],
      (result.columns ?? []).map((it) => [`${it.table}.${it.column}`, it.action, it.value ?? ""]),
    ),
    createTable(
      "lagging-sequences",
      ["Sequence that is behind restored rows", "Value for setval"],
      (result.lagging_sequences ?? []).map((it) => [it.sequence, String(it.value)]),
    ),
  ];
  if (hasLeftOutChanges(result)) {
    const heading = createElement("h3", {}, "Left out: other changes of the same period");
    elements.push(heading, ...renderChanges(left_out_schema_changes, left_out, false));
  }
  return elements;
}
