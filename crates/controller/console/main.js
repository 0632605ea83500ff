// Signs in, loads the view, and refreshes it.

/** @import { View } from "./view.js" */
import { callApi, getToken, hasErrorCode, listBranches, setToken } from "./api.js";
import { showBranchLists } from "./branches.js";
import { bindForm, clearNotice, getElement, showError, updateChildren } from "./dom.js";
import { resetHeading, showHeading } from "./heading.js";
import { loadHistory, resetHistory, showHistoryPlaceholder } from "./history.js";
import { buildLink, changeView, readView } from "./view.js";

const REFRESH_INTERVAL_MILLISECONDS = 5000;

const errorElement = getElement("error", HTMLElement);
const signInError = getElement("sign-in-error", HTMLElement);
const loadingElement = getElement("page-loading", HTMLElement);
const workspace = getElement("workspace", HTMLElement);
const tenantSelect = getElement("tenant", HTMLSelectElement);
const tokenInput = getElement("token", HTMLInputElement);

/** Aborted when the next load starts, so that no earlier response is shown. */
let loadController = new AbortController();
let refreshTimer = 0;
/** @type {View | null} */
let displayedView = null;
/** @type {Awaited<ReturnType<typeof readAccess>> | null} */
let access = null;

/** @param {AbortSignal} signal */
async function listTenantNames(signal) {
  /** @type {{tenants: {tenant: string}[]}} */
  const { tenants } = await callApi(["tenants"], { signal });
  return tenants.map(({ tenant }) => tenant);
}

/**
 * Returns the tenants that the token reaches, and its scope.
 * @param {AbortSignal} signal
 */
async function readAccess(signal) {
  const tenantNames = await listTenantNames(signal);
  const [defaultTenant] = tenantNames;
  if (!defaultTenant)
    throw new Error("There is no tenant yet. Create one with: bunting tenant create NAME");
  // Only a token of the scope `branches` is refused its own tenant's settings.
  const hasBranchScope = await callApi(["tenants", defaultTenant], { signal }).then(
    () => false,
    (error) => hasErrorCode(error, "forbidden") || Promise.reject(error),
  );
  signal.throwIfAborted();
  return { tenantNames, defaultTenant, hasBranchScope };
}

/**
 * @param {string[]} names
 * @param {string} selectedName
 */
function showTenants(names, selectedName) {
  const options = [...new Set([...names, selectedName])].map((name) => new Option(name, name));
  updateChildren(tenantSelect, ...options);
  if (tenantSelect.value !== selectedName) tenantSelect.value = selectedName;
}

/**
 * A failure keeps the previous list, because the selected tenant does not depend on it.
 * @param {AbortSignal} signal
 */
async function refreshTenants(signal) {
  const names = access && (await listTenantNames(signal).catch(() => null));
  if (!access || !names || signal.aborted) return;
  access.tenantNames = names;
  showTenants(names, tenantSelect.value);
}

/**
 * Removes, before any request, what belongs to another view.
 * @param {View} view
 */
function prepareView(view) {
  const isSameTenant = view.tenant === displayedView?.tenant;
  workspace.hidden ||= !isSameTenant;
  loadingElement.hidden = !workspace.hidden;
  if (!isSameTenant || view.branch !== displayedView?.branch) resetHeading(view.branch);
  if (JSON.stringify(view) !== JSON.stringify(displayedView)) {
    resetHistory(view);
    showError(errorElement, null);
  }
  displayedView = { ...view };
}

/** @param {AbortSignal} signal */
async function loadWorkspace(signal) {
  const view = readView();
  prepareView(view);
  access ??= await readAccess(signal);
  const { tenantNames, defaultTenant, hasBranchScope } = access;
  view.tenant ||= defaultTenant;
  showTenants(tenantNames, view.tenant);

  const [branches, deletedBranches] = await Promise.all([
    listBranches(view.tenant, { signal }),
    listBranches(view.tenant, { query: { deleted: "true" }, signal }),
  ]);
  signal.throwIfAborted();
  const names = branches.map(({ branch }) => branch);
  view.branch ||= names.includes("main") ? "main" : (names[0] ?? "main");
  history.replaceState(null, "", buildLink(view));
  prepareView(view);
  workspace.hidden = false;
  loadingElement.hidden = true;
  const context = { tenant: view.tenant, branch: view.branch, branches, hasBranchScope };
  showBranchLists(branches, deletedBranches);
  showHeading(context);

  const hasHistory = names.includes(view.branch);
  getElement("scope-note", HTMLElement).hidden = hasHistory || !hasBranchScope;
  getElement("history", HTMLElement).hidden = !hasHistory;
  if (hasHistory) await loadHistory(context, view, signal);
}

async function loadPage() {
  clearTimeout(refreshTimer);
  loadController.abort();
  loadController = new AbortController();
  const { signal } = loadController;
  const isSignedIn = getToken() !== null;
  getElement("sign-in", HTMLElement).hidden = isSignedIn;
  getElement("tenant-field", HTMLElement).hidden = !isSignedIn;
  getElement("sign-out", HTMLElement).hidden = !isSignedIn;
  if (!isSignedIn) return tokenInput.focus();
  try {
    await Promise.all([refreshTenants(signal), loadWorkspace(signal)]);
    showError(errorElement, null);
  } catch (error) {
    if (signal.aborted) return;
    if (hasErrorCode(error, "unauthorized")) return signOut(error);
    loadingElement.hidden = true;
    showHistoryPlaceholder("Not loaded. The page retries by itself.", "hint");
    showError(errorElement, error);
  }
  refreshTimer = setTimeout(refreshVisiblePage, REFRESH_INTERVAL_MILLISECONDS);
}

function refreshVisiblePage() {
  if (!document.hidden) void loadPage();
}

/** @param {unknown} error The cause, or `null` if the user signs out. */
function signOut(error) {
  setToken(null);
  access = null;
  displayedView = null;
  for (const element of [workspace, loadingElement, errorElement]) element.hidden = true;
  tenantSelect.replaceChildren();
  resetHeading("");
  resetHistory(readView());
  showBranchLists([], []);
  document.querySelector("dialog")?.close();
  clearNotice();
  showError(signInError, error);
  void loadPage();
}

bindForm(getElement("sign-in", HTMLFormElement), () => {
  // A token that is pasted from a document or from JSON can have quotes around it.
  const token = tokenInput.value.replace(/^[\s\p{Cf}\p{QMark}`]+|[\s\p{Cf}\p{QMark}`]+$/gu, "");
  if (!/^[ -~]+$/.test(token))
    return showError(signInError, "An API token consists of ASCII characters. Copy it again.");
  setToken(token);
  tokenInput.value = "";
  void loadPage();
});
tenantSelect.addEventListener("change", () =>
  changeView({
    tenant: tenantSelect.value,
    branch: "",
    since: "",
    until: "",
    table: "",
    database: "",
  }),
);
getElement("sign-out", HTMLElement).addEventListener("click", () => {
  history.replaceState(null, "", "#");
  signOut(null);
});
addEventListener("popstate", clearNotice);
addEventListener("popstate", loadPage);
addEventListener("viewchange", loadPage);
document.addEventListener("visibilitychange", refreshVisiblePage);
void loadPage();
