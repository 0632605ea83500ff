// The dialog that shows a branch's load, running queries and costliest statements.

/** @import { BranchContext } from "./view.js" */
import { buildBranchPath, callApi } from "./api.js";
import { Dialog } from "./dialog.js";
import { createElement, createParagraph, createTable } from "./dom.js";
import { formatCount, formatSession, shortenText } from "./format.js";

/**
 * @typedef {{role: string, database: string, query: string}} Query
 *
 * @typedef {object} ComputeStatistics
 * @property {number} connection_count
 * @property {number | null} connection_count_max
 * @property {number} commits_per_second
 * @property {number | null} commit_latency_ms
 * @property {number} cache_misses_per_second
 * @property {(Query & {pid: number, application_name: string, transaction_seconds: number, state: string})[]} running_queries
 * @property {(Query & {call_count: number, total_ms: number})[]} statements
 *
 * @typedef {{logical_bytes: number | null, compute: ComputeStatistics | null}} BranchStatistics
 */

/** @param {Query} query */
function createQueryText({ query }) {
  return createElement("code", { class: "values" }, shortenText(query));
}

/** @param {BranchStatistics} statistics */
function renderStatistics({ logical_bytes, compute }) {
  const size =
    logical_bytes === null ? "Unavailable" : `${formatCount(Math.round(logical_bytes / 1e6))} MB`;
  if (!compute) {
    return [createParagraph(`Size: ${size}. The branch is suspended until its next connection.`)];
  }
  const load = [
    size,
    [compute.connection_count, compute.connection_count_max ?? []]
      .flat()
      .map(formatCount)
      .join(" of "),
    formatCount(Math.round(compute.commits_per_second)),
    compute.commit_latency_ms === null ? "No commit" : `${compute.commit_latency_ms.toFixed(2)} ms`,
    formatCount(Math.round(compute.cache_misses_per_second)),
  ];
  const queries = compute.running_queries.map((query) => [
    String(query.pid),
    `${formatSession(query)} in ${query.database}`,
    `${query.transaction_seconds.toFixed(1)} s`,
    query.state,
    createQueryText(query),
  ]);
  const statements = compute.statements.map((statement) => [
    `${formatCount(Math.round(statement.total_ms))} ms`,
    formatCount(statement.call_count),
    `${(statement.total_ms / Math.max(statement.call_count, 1)).toFixed(2)} ms`,
    `${statement.role} in ${statement.database}`,
    createQueryText(statement),
  ]);
  const loadNames = ["Size", "Connections", "Commits/s", "Commit latency", "Cache misses/s"];
  const statementHint =
    "Only the connections that start after CREATE EXTENSION pg_stat_statements in their database are tracked, so reconnect the older ones.";
  return [
    createTable("load", loadNames, [load]),
    createElement("h3", {}, "Running queries"),
    queries.length > 0
      ? createTable("queries", ["PID", "Session", "Transaction", "State", "Query"], queries)
      : createParagraph("No transaction is open.", "hint"),
    createElement("h3", {}, "Costliest statements"),
    createTable("statements", ["Total", "Calls", "Mean", "Role", "Statement"], statements),
    createParagraph(statementHint, "hint"),
  ];
}

/** @param {BranchContext} context */
export function openStatisticsDialog(context) {
  const report = createElement("div", { class: "report", "aria-live": "polite" });
  const loadStatistics = () =>
    dialog.runRequest("Measuring", async () => {
      const path = buildBranchPath(context, "compute", "statistics");
      report.replaceChildren(...renderStatistics(await callApi(path, { signal: dialog.signal })));
    });
  /** @type {Dialog} */
  const dialog = new Dialog({
    title: `What is slow on ${context.branch}`,
    content: [report],
    submitLabel: "Measure again",
    handleSubmit: loadStatistics,
    isWide: true,
  });
  dialog.cancelButton.textContent = "Close";
  void loadStatistics();
}
