// Calls of the REST API, and the parts of its responses that the console reads.

import { localizeTimes } from "./time.js";

/**
 * @typedef {object} Branch
 * @property {string} tenant
 * @property {string} tenant_id
 * @property {string} branch
 * @property {string} branch_id
 * @property {string | null} parent
 * @property {string | null} parent_id
 * @property {string} url
 * @property {number} postgres_major_version
 * @property {boolean} is_protected
 * @property {string} created_at
 * @property {string | null} expires_at
 * @property {string | null} last_inherited_commit
 * @property {string} [deleted_at]
 *
 * @typedef {object} HistoryEvent
 * @property {string} commit_time
 * @property {string} restore_at
 * @property {string} database
 * @property {string} kind
 * @property {string | null} table
 * @property {string | null} detail
 * @property {number | null} row_count
 * @property {boolean} is_estimate
 * @property {string} lsn
 * @property {string | null} role
 * @property {string | null} application_name
 * @property {"burst" | "migration" | null} group
 * @property {number} commit_count
 * @property {number | null} [action]
 * @property {UndoChoices | null | undefined} [undo_choices] Those of its action.
 * @property {{branch: string} | null} undo The body of its undo request.
 *
 * @typedef {Record<"all_commits" | "schema_commits", {branch: string} | null>} UndoChoices
 *
 * @typedef {object} History
 * @property {HistoryEvent[]} events
 * @property {{undo_choices: UndoChoices | null}[]} [actions]
 * @property {string | null} next_until
 *
 * @typedef {object} Interval
 * @property {string} start
 * @property {number} commit_count
 * @property {number} inserted_row_count
 * @property {number} updated_row_count
 * @property {number} deleted_row_count
 *
 * @typedef {object} Activity
 * @property {string} since
 * @property {string} until
 * @property {number} interval_seconds
 * @property {Interval[]} intervals
 *
 * @typedef {object} ExpectedIds The controller refuses a change whose names now have other IDs.
 * @property {string} [tenant_id]
 * @property {string | null} [branch_id]
 * @property {string} [replaced_branch_id]
 *
 * @typedef {object} RequestOptions
 * @property {string} [method] Defaults to GET, or to POST if there is a body.
 * @property {Record<string, string>} [query] Empty values are left out.
 * @property {object} [body]
 * @property {string} [idempotencyKey]
 * @property {ExpectedIds} [expected]
 * @property {AbortSignal} [signal]
 */

const TOKEN_KEY = "bunting-token";
/** Longer than any timeout that the controller applies to a GET request. */
const GET_TIMEOUT_MILLISECONDS = 90_000;
const EVENT_PAGE_SIZE = 1000;
const ID_NAMES = /** @type {const} */ (["tenant_id", "branch_id", "replaced_branch_id"]);

/**
 * The controller's advice names options of the command line.
 * @type {[RegExp, string][]}
 */
const ADVICE_REPLACEMENTS = [
  [/ with --name\b/, ""],
  [/which --skip-conflicts does not skip/, "which cannot be skipped"],
  [/--table limits an undo/, "The command bunting undo can limit an undo"],
  [/--skip-sequences promotes/, "the command bunting branch promote can promote"],
  [/; for a dropped one, add --until.*/, ". The command bunting history can read a dropped one."],
  [/, or choose a period with --since and --until/, ""],
  [/; continue with --before.*/, ". The command bunting history can search further back."],
];

export class ApiError extends Error {
  /** @param {{code: string, message: string, nearest_reachable?: string}} body */
  constructor(body) {
    const message = ADVICE_REPLACEMENTS.reduce(
      (text, [pattern, replacement]) => text.replace(pattern, replacement),
      body.message,
    );
    super(localizeTimes(message));
    this.code = body.code;
    this.nearestReachable = body.nearest_reachable;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token `null` signs out. */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/** @param {string} message */
function createUnavailableError(message) {
  return new ApiError({ code: "unavailable", message });
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/**
 * Returns whether a request that failed with `error` is known to have changed nothing.
 * @param {unknown} error
 */
export function isRefusal(error) {
  return error instanceof ApiError && !["unavailable", "internal"].includes(error.code);
}

/**
 * Returns a successful response, or throws an `ApiError`.
 * @param {string[]} path The segments after `/v1`.
 * @param {RequestOptions} options
 */
async function sendRequest(path, { method, query = {}, body, idempotencyKey, expected, signal }) {
  const url = new URL(`../v1/${path.map(encodeURIComponent).join("/")}`, location.href);
  url.search = new URLSearchParams(Object.entries(query).filter(([, value]) => value)).toString();
  const headers = new Headers({ authorization: `Bearer ${getToken()}` });
  if (idempotencyKey) headers.set("idempotency-key", idempotencyKey);
  for (const name of ID_NAMES) {
    if (expected?.[name]) headers.set(`bunting-${name.replaceAll("_", "-")}`, expected[name]);
  }
  method ??= body ? "POST" : "GET";
  const signals = signal ? [signal] : [];
  if (method === "GET") signals.push(AbortSignal.timeout(GET_TIMEOUT_MILLISECONDS));
  const request = { method, headers, body: JSON.stringify(body), signal: AbortSignal.any(signals) };
  const response = await fetch(url, request).catch(() => {
    throw createUnavailableError("The controller does not answer.");
  });
  if (response.ok) return response;
  // A load balancer's error page is not JSON.
  const error = (await response.json().catch(() => null))?.error;
  if (error?.message) throw new ApiError(error);
  throw createUnavailableError(`The controller does not answer (HTTP ${response.status}).`);
}

/** @returns {never} */
function throwIncompleteResponse() {
  throw createUnavailableError("The controller's response is incomplete. Try again.");
}

/**
 * @param {string[]} path
 * @param {RequestOptions} options
 */
export async function callApi(path, options = {}) {
  return (await sendRequest(path, options)).json().catch(throwIncompleteResponse);
}

/**
 * Reads a response of JSON lines, and returns the value of the entry that ends it.
 * @template Entry
 * @param {string[]} path
 * @param {RequestOptions} options
 * @param {string} finalKey The key of that entry.
 * @param {(entry: Entry) => void} handleEntry Receives each earlier entry.
 */
export async function streamEntries(path, options, finalKey, handleEntry) {
  const body = (await sendRequest(path, options)).body ?? throwIncompleteResponse();
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (;;) {
    const { done, value } = await reader.read().catch(throwIncompleteResponse);
    if (done) throwIncompleteResponse();
    const lines = value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    for (const line of lines.filter(Boolean)) {
      const entry = JSON.parse(line);
      if (entry.error) throw new ApiError(entry.error);
      if (finalKey in entry) return entry[finalKey];
      handleEntry(entry);
    }
  }
}

/**
 * @param {string} tenant
 * @param {RequestOptions} options
 * @returns {Promise<Branch[]>}
 */
export async function listBranches(tenant, options = {}) {
  return (await callApi(["tenants", tenant, "branches"], options)).branches;
}

/**
 * @param {{tenant: string, branch: string}} target
 * @param {...string} suffix
 */
export function buildBranchPath({ tenant, branch }, ...suffix) {
  return ["tenants", tenant, "branches", branch, ...suffix];
}

/**
 * Reads pages of events, newest first, until there are `eventCount` or no more.
 * @param {{tenant: string, branch: string}} target
 * @param {RequestOptions} options
 * @param {number} eventCount
 * @returns {Promise<History>}
 */
export async function listEvents(target, { query, signal }, eventCount) {
  const events = [];
  /** @type {Record<string, string>} */
  const pageQuery = { ...query, limit: String(EVENT_PAGE_SIZE) };
  for (;;) {
    /** @type {History} */
    const page = await callApi(buildBranchPath(target, "history"), { query: pageQuery, signal });
    for (const event of page.events) {
      const undo_choices = page.actions?.[(event.action ?? 0) - 1]?.undo_choices;
      events.push({ ...event, undo_choices });
    }
    if (page.next_until === null || events.length >= eventCount) return { ...page, events };
    pageQuery.until = page.next_until;
  }
}
