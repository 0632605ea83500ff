// The dialog that compares two branches.

/** @import { Columns, Difference, DifferenceSource } from "./differences.js" */
/** @import { BranchContext } from "./view.js" */
import { streamEntries } from "./api.js";
import { createField, createSelect, createTextInput, Dialog } from "./dialog.js";
import { DifferenceList } from "./differences.js";
import { createElement, createParagraph, createTable } from "./dom.js";
import { formatColumns, formatCount, formatQuantity } from "./format.js";
import { findBranch, findOriginName } from "./lineage.js";
import { readView } from "./view.js";

/**
 * @typedef {object} DiffEntry
 * @property {Difference & {object_type: string, name: string}} [schema]
 * @property {Difference & {table: string, key: Columns}} [row]
 *
 * @typedef {object} DiffSummary
 * @property {number} schema_difference_count
 * @property {({table: string} & Record<`${typeof ROW_STATES[number]}_row_count`, number>)[]} tables
 */

/** With more differences, each page repeats the comparison. */
const KEPT_DIFFERENCES_MAX = 50_000;
const ROW_STATES = /** @type {const} */ (["missing", "changed", "added"]);
/** A name ends at a comma outside double quotes. */
const TABLE_NAME = /(?:"[^"]*"|[^,])+/g;

/** @param {BranchContext} context */
export function openCompareDialog(context) {
  const { tenant, branch, branches } = context;
  const names = branches.map(({ branch }) => branch);
  const newName = branch === "main" ? branch : findOriginName(context);
  const oldName = newName === branch ? names.findLast((name) => name !== branch) : branch;
  const oldSelect = createSelect("compare-old", names, oldName);
  const newSelect = createSelect("compare-new", names, newName);
  const databaseInput = createTextInput("compare-database", {
    value: readView().database || "app",
    required: "",
  });
  const tablesInput = createTextInput("compare-tables", {
    placeholder: "orders, customers",
    autofocus: "",
  });
  const report = createElement("div", {
    id: "compare-report",
    class: "report",
    "aria-live": "polite",
  });

  const compareBranches = async () => {
    report.replaceChildren();
    const tables = (tablesInput.value.match(TABLE_NAME) ?? [])
      .map((name) => name.trim())
      .filter(Boolean);
    const body = {
      old_branch: oldSelect.value,
      new_branch: newSelect.value,
      database: databaseInput.value.trim(),
      tables,
    };
    const expected = {
      ...findBranch(context, body.old_branch),
      replaced_branch_id: findBranch(context, body.new_branch)?.branch_id,
    };
    const options = { body, expected, signal: dialog.signal };
    /** @type {Difference[]} */
    let differences = [];
    let isKept = false;
    const summaryElement = createElement("div", { class: "report" });
    /** @type {DifferenceSource} */
    const visitDifferences = async (visit) => {
      if (isKept) return differences.forEach(visit);
      let count = 0;
      differences = [];
      /** @param {DiffEntry} entry */
      const addEntry = ({ schema, row }) => {
        const difference = schema
          ? { ...schema, name: `${schema.object_type} ${schema.name}` }
          : row && { ...row, name: `${row.table} ${formatColumns(row.key)}` };
        if (!difference) return;
        if (++count <= KEPT_DIFFERENCES_MAX) differences.push(difference);
        visit(difference);
      };
      const summary = await streamEntries(
        ["tenants", tenant, "diff"],
        options,
        "summary",
        addEntry,
      );
      summaryElement.replaceChildren(...renderSummary(summary));
      isKept = count === differences.length;
      list.element.hidden = count === 0;
    };
    /** @type {DifferenceList} */
    const list = new DifferenceList((firstIndex) => {
      const showPage = () => list.showPage(visitDifferences, firstIndex);
      return isKept ? showPage() : dialog.runRequest("Comparing", showPage);
    });
    await list.showPage(visitDifferences, 0);
    report.append(summaryElement, list.element);
  };

  const fields = createElement(
    "div",
    { class: "columns" },
    createField("Old branch, with the good data", oldSelect),
    createField("New branch", newSelect),
    createField("Tables whose rows to compare (optional)", tablesInput),
    createField("Database", databaseInput),
  );
  // A report must not stay beside values that it was not made from.
  fields.addEventListener("input", () => report.replaceChildren());
  /** @type {Dialog} */
  const dialog = new Dialog({
    title: "Compare branches",
    content: [fields, report],
    submitLabel: "Compare",
    handleSubmit: () => dialog.runRequest("Comparing", compareBranches),
    isWide: true,
  });
  dialog.cancelButton.textContent = "Close";
}

/** @param {DiffSummary} summary */
function renderSummary({ schema_difference_count, tables }) {
  const note =
    tables.length === 0
      ? "No rows were compared: name the tables whose rows to compare."
      : "Missing rows are only in the old branch, and added rows only in the new one.";
  const rows = tables.map((table) => [
    table.table,
    ...ROW_STATES.map((state) => formatCount(table[`${state}_row_count`])),
  ]);
  return [
    createParagraph(
      `${formatQuantity(schema_difference_count, "schema difference")}${tables.length > 0 ? " in these tables" : ""}. ${note}`,
      "success",
    ),
    createTable("counts", ["Table", "Missing", "Changed", "Added"], rows),
  ];
}
