// The URL's fragment describes the view, so that every view has a link and "Back" works.

/**
 * @typedef {ReturnType<typeof readView>} View
 *
 * @typedef {object} BranchContext What a dialog acts on.
 * @property {string} tenant
 * @property {string} branch
 * @property {import("./api.js").Branch[]} branches The live branches that the token can list.
 * @property {boolean} hasBranchScope Whether the token manages only the branches that it created.
 */

export function readView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  /** @param {string} name */
  const getValue = (name) => parameters.get(name) ?? "";
  return {
    tenant: getValue("tenant"),
    branch: getValue("branch"),
    since: getValue("since"),
    until: getValue("until"),
    table: getValue("table"),
    all_commits: getValue("all_commits"),
    database: getValue("database"),
  };
}

/** @param {Partial<View>} changes */
export function buildLink(changes) {
  const fields = Object.entries({ ...readView(), ...changes }).filter(([, value]) => value);
  return `#${new URLSearchParams(fields)}`;
}

export function reloadView() {
  dispatchEvent(new Event("viewchange"));
}

/** @param {Partial<View>} changes */
export function changeView(changes) {
  if (buildLink(changes) !== location.hash) history.pushState(null, "", buildLink(changes));
  reloadView();
}
