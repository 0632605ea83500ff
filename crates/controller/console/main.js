// Loads the view that the URL's fragment describes, so that every view has a link and "Back" works.

/** @import { Activity, Branch, History, HistoryEvent } from "./api.js" */
import { ApiError, callApi, getToken, setToken } from "./api.js";
import { describeOrigin, renderBranchTree } from "./branches.js";
import { createButton, createElement, getElement, showError } from "./dom.js";
import { renderEvents } from "./events.js";
import { formatDuration, formatEvent } from "./format.js";
import { openRestoreDialog } from "./restore.js";
import { renderTimeline } from "./timeline.js";

/** @typedef {ReturnType<typeof readView>} View */

/** Each label with its `since`. The API limits an empty one to the retention window. */
const PERIODS = Object.entries({
  "5 min": "5 minutes ago",
  "1 h": "1 hour ago",
  "6 h": "6 hours ago",
  "24 h": "24 hours ago",
  All: "",
});
const PIXELS_PER_INTERVAL = 5;

const errorElement = getElement("error", HTMLElement);
const timeline = getElement("timeline", HTMLElement);
const tenantInput = getElement("tenant", HTMLInputElement);
const tableInput = getElement("table", HTMLInputElement);
const tokenInput = getElement("token", HTMLInputElement);

/** Identifies the latest load. The responses of an earlier one are dropped. */
let loadCount = 0;
let redrawTimeline = () => {};

function readView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  /** @param {string} name */
  const getValue = (name) => parameters.get(name) ?? "";
  return {
    tenant: getValue("tenant"),
    branch: getValue("branch"),
    since: getValue("since"),
    until: getValue("until"),
    table: getValue("table"),
  };
}

/** @param {Partial<View>} changes */
function buildLink(changes) {
  const fields = Object.entries({ ...readView(), ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(fields)}`;
}

/** @param {Partial<View>} changes */
function changeView(changes) {
  history.pushState(null, "", buildLink(changes));
  void loadPage();
}

/** A tenant's token starts with the tenant's name. Only the operator's token can list tenants. */
async function listTenants() {
  try {
    /** @type {{tenants: {tenant: string}[]}} */
    const { tenants } = await callApi(["tenants"]);
    return tenants.map(({ tenant }) => tenant);
  } catch (error) {
    if (error instanceof ApiError && error.code === "forbidden")
      return (getToken() ?? "").split(".", 1);
    throw error;
  }
}

async function loadPage() {
  const loadId = ++loadCount;
  const isCurrent = () => loadId === loadCount;
  const isSignedIn = getToken() !== null;
  getElement("sign-in", HTMLElement).hidden = isSignedIn;
  getElement("tenant-form", HTMLElement).hidden = !isSignedIn;
  getElement("sign-out", HTMLElement).hidden = !isSignedIn;
  const [workspace, view] = [getElement("workspace", HTMLElement), readView()];
  workspace.hidden ||= !isSignedIn || view.tenant !== workspace.dataset.tenant;
  showError(errorElement, null);
  if (!isSignedIn) return;
  try {
    if (!view.tenant) {
      const names = await listTenants();
      const options = names.map((value) => createElement("option", { value }));
      getElement("tenant-names", HTMLElement).replaceChildren(...options);
      if (!names[0])
        throw new Error("There is no tenant yet. Create one with: bunting tenant create NAME");
      view.tenant = names[0];
      history.replaceState(null, "", buildLink(view));
    }
    tenantInput.value = view.tenant;
    /** @type {{branches: Branch[]}} */
    const { branches } = await callApi(["tenants", view.tenant, "branches"]);
    if (!isCurrent()) return;
    view.branch ||=
      (branches.find(({ branch }) => branch === "main") ?? branches[0])?.branch ?? "main";
    workspace.hidden = false;
    workspace.dataset.tenant = view.tenant;
    showBranches(view, branches);
    await loadHistory(view, isCurrent);
  } catch (error) {
    if (!isCurrent()) return;
    if (error instanceof ApiError && error.code === "unauthorized") signOut();
    showError(errorElement, error);
  }
}

/**
 * @param {View} view
 * @param {Branch[]} branches
 */
function showBranches(view, branches) {
  const selected = branches.find(({ branch }) => branch === view.branch);
  document.title = `${view.tenant} / ${view.branch} · Bunting`;
  const tree = renderBranchTree(branches, view.branch, (branch) => buildLink({ branch }));
  getElement("branch-tree", HTMLElement).replaceChildren(tree);
  getElement("branch-name", HTMLElement).textContent = view.branch;
  getElement("branch-origin", HTMLElement).textContent = selected ? describeOrigin(selected) : "";
  const copyButton = getElement("copy-url", HTMLButtonElement);
  copyButton.hidden = !selected;
  copyButton.textContent = "Copy connection URL";
  copyButton.onclick = () =>
    navigator.clipboard.writeText(selected?.url ?? "").then(
      () => (copyButton.textContent = "Copied"),
      (error) => showError(errorElement, error),
    );
  const periodButtons = PERIODS.map(([label, since]) =>
    createButton(label, () => changeView({ since, until: "" }), {
      "aria-pressed": String(view.since === since && !view.until),
    }),
  );
  getElement("periods", HTMLElement).replaceChildren(...periodButtons);
  tableInput.value = view.table;
}

/**
 * @param {View} view
 * @param {() => boolean} isCurrent
 */
async function loadHistory(view, isCurrent) {
  const { tenant, branch, since, until, table } = view;
  const eventsElement = getElement("events", HTMLElement);
  // Controls that belong to the previous view would restore the previous branch.
  redrawTimeline = () => {};
  timeline.replaceChildren();
  eventsElement.replaceChildren();
  const path = ["tenants", tenant, "branches", branch];
  const intervals = String(Math.min(Math.ceil(timeline.clientWidth / PIXELS_PER_INTERVAL), 1000));
  /** @type {[Activity, History]} */
  const [activity, listed] = await Promise.all([
    callApi([...path, "activity"], { query: { since, until, intervals } }),
    callApi([...path, "history"], { query: { since, until, table } }),
  ]);
  /** @type {(time: string, context: string) => void} */
  const offerRestore = (time, context) =>
    openRestoreDialog({ tenant, branch, time, context }, (restored) =>
      changeView({ tenant, branch: restored.branch }),
    );
  const actions = {
    /** @param {string} time */
    selectInstant: (time) =>
      offerRestore(time, "The copy holds every transaction committed by this instant."),
    /** @param {HistoryEvent} event */
    selectEvent: (event) => offerRestore(event.restore_at, `Just before: ${formatEvent(event)}`),
    /** @type {(since: string, until: string) => void} */
    selectPeriod: (since, until) => changeView({ since, until }),
    loadOlder: () => {
      const query = { since, until: listed.next_until ?? "", table };
      eventsElement.lastElementChild?.remove();
      callApi([...path, "history"], { query }).then(
        (/** @type {History} */ older) => {
          Object.assign(listed, older, { events: [...listed.events, ...older.events] });
          showHistory();
        },
        (error) => showError(errorElement, error),
      );
    },
  };
  const showHistory = () => {
    if (!isCurrent()) return;
    redrawTimeline = () => renderTimeline(timeline, activity, listed.events, actions);
    redrawTimeline();
    getElement("timeline-unit", HTMLElement).textContent =
      `rows per ${formatDuration(activity.interval_seconds)}`;
    eventsElement.replaceChildren(...renderEvents(listed, actions));
  };
  showHistory();
}

function signOut() {
  setToken(null);
  getElement("tenant-names", HTMLElement).replaceChildren();
  void loadPage();
}

/**
 * @param {string} formId
 * @param {() => void} handleSubmit
 */
function bindForm(formId, handleSubmit) {
  getElement(formId, HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    handleSubmit();
  });
}

bindForm("sign-in", () => {
  setToken(tokenInput.value.trim());
  tokenInput.value = "";
  void loadPage();
});
bindForm("tenant-form", () =>
  changeView({ tenant: tenantInput.value.trim(), branch: "", table: "" }),
);
bindForm("table-form", () => changeView({ table: tableInput.value.trim() }));
// Choosing a suggested tenant is an input event that no key caused.
tenantInput.addEventListener("input", (event) => {
  if (!event.inputType || event.inputType === "insertReplacementText")
    tenantInput.form?.requestSubmit();
});
getElement("sign-out", HTMLElement).addEventListener("click", () => {
  history.replaceState(null, "", "#");
  signOut();
});
addEventListener("popstate", loadPage);
addEventListener("resize", () => redrawTimeline());
void loadPage();
