// Calls of the REST API, and the parts of its responses that the console reads.

/**
 * @typedef {object} Branch
 * @property {string} branch
 * @property {string | null} parent
 * @property {string} url
 * @property {string} created_at
 * @property {string | null} expires_at
 * @property {string | null} last_inherited_commit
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
 *
 * @typedef {object} History
 * @property {HistoryEvent[]} events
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
 */

const TOKEN_KEY = "bunting-token";

export class ApiError extends Error {
  /** @param {{code: string, message: string, nearest_reachable?: string}} body */
  constructor(body) {
    super(body.message);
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

/**
 * Sends GET, or POST if there is a body. Empty query parameters are left out.
 * @param {string[]} path The segments after `/v1`.
 * @param {{query?: Record<string, string>, body?: object, idempotencyKey?: string}} options
 */
export async function callApi(path, { query = {}, body, idempotencyKey } = {}) {
  const url = new URL(`../v1/${path.map(encodeURIComponent).join("/")}`, location.href);
  url.search = new URLSearchParams(Object.entries(query).filter(([, value]) => value)).toString();
  const headers = new Headers({ authorization: `Bearer ${getToken()}` });
  if (idempotencyKey) headers.set("idempotency-key", idempotencyKey);
  const request = body ? { method: "POST", body: JSON.stringify(body) } : {};
  const response = await fetch(url, { headers, ...request }).catch(() => {
    throw new ApiError({ code: "unavailable", message: "The controller does not answer." });
  });
  const json = await response.json();
  if (!response.ok) throw new ApiError(json.error);
  return json;
}
