// The selected branch's name, origin, actions and URL.

/** @import { Branch } from "./api.js" */
/** @import { BranchContext } from "./view.js" */
import { openCompareDialog } from "./compare.js";
import { showConnection } from "./connection.js";
import { getElement } from "./dom.js";
import { openDeleteDialog, openExpiryDialog, openPromoteDialog } from "./lifecycle.js";
import { findBranch } from "./lineage.js";
import { openRestoreDialog } from "./restore.js";
import { openRowDialog } from "./rows.js";
import { openStatisticsDialog } from "./statistics.js";
import { formatTime } from "./time.js";

const nameElement = getElement("branch-name", HTMLElement);
const originElement = getElement("branch-origin", HTMLElement);
const actionsElement = getElement("branch-actions", HTMLElement);

/**
 * Removes every control of the previous branch while `name` loads.
 * @param {string} name
 */
export function resetHeading(name) {
  document.title = "Bunting";
  nameElement.textContent = name;
  originElement.textContent = "Loading…";
  actionsElement.hidden = true;
  showConnection("");
}

/** @param {BranchContext} context */
export function showHeading(context) {
  const { tenant, branch: name, branches, hasBranchScope } = context;
  const selected = findBranch(context);
  const absenceText = hasBranchScope
    ? "This token manages no branch of this name."
    : "No live branch has this name. It may have been deleted or promoted.";
  document.title = `${tenant} / ${name} · Bunting`;
  nameElement.textContent = name;
  originElement.textContent = selected ? describeOrigin(selected) : absenceText;
  showConnection(selected?.url ?? "");

  /** @type {(id: string, openDialog: (context: BranchContext) => void, isAvailable: boolean) => void} */
  const bindAction = (id, openDialog, isAvailable) => {
    const button = getElement(id, HTMLElement);
    button.hidden = !isAvailable;
    button.onclick = () => openDialog(context);
  };
  const isLive = selected !== undefined;
  const isChangeable = isLive && !selected.is_protected;
  bindAction("restore", openRestoreDialog, isLive || hasBranchScope);
  bindAction("find-row", openRowDialog, isLive);
  bindAction("statistics", openStatisticsDialog, isLive && !hasBranchScope);
  bindAction("compare", openCompareDialog, isLive && branches.length > 1);
  bindAction("promote", openPromoteDialog, isChangeable && branches.length > 1 && name !== "main");
  bindAction("set-expiry", openExpiryDialog, isChangeable);
  bindAction("delete", openDeleteDialog, isChangeable);
  actionsElement.hidden = false;
}

/** @param {Branch} branch */
function describeOrigin(branch) {
  const parts = [`PostgreSQL ${branch.postgres_major_version}. `];
  parts.push(`Created ${formatTime(branch.created_at)}`);
  if (branch.parent) parts.push(` from ${branch.parent}`);
  if (branch.last_inherited_commit) {
    parts.push(`, with its commits up to ${formatTime(branch.last_inherited_commit)}`);
  }
  if (branch.expires_at) parts.push(`. Expires ${formatTime(branch.expires_at)}`);
  if (branch.is_protected) parts.push(". Protected");
  return parts.join("");
}
