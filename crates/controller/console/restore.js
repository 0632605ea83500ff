// The dialog that restores an instant.

/** @import { Branch, HistoryEvent } from "./api.js" */
/** @import { BranchContext } from "./view.js" */
import { ApiError, buildBranchPath, callApi, hasErrorCode } from "./api.js";
import { createField, createSelect, createTextInput, createTimeField, Dialog } from "./dialog.js";
import { createButton, createElement, createParagraph, showError, showNotice } from "./dom.js";
import { formatEvent } from "./format.js";
import { formatExactTime, formatTime, parseTime } from "./time.js";
import { changeView, reloadView } from "./view.js";

/**
 * @param {BranchContext} context
 * @param {HistoryEvent} event
 */
export function openEventRestoreDialog(context, event) {
  openRestoreDialog(context, event.restore_at, `Just before: ${formatEvent(event)}`);
}

/**
 * @param {BranchContext} context
 * @param {string} time
 * @param {string} description Explains `time`, so it is hidden once the time is edited.
 */
export function openRestoreDialog(
  context,
  time = `${new Date().toISOString().slice(0, 19)}Z`,
  description = "",
) {
  const { tenant } = context;
  const sourceNames = listSourceNames(context);
  const sourceSelect = createSelect("restore-source", sourceNames, context.branch);
  const timeInput = createTextInput("restore-time", { value: formatExactTime(time), required: "" });
  const nameInput = createTextInput("restore-name", { placeholder: "restore-TIME" });
  const descriptionElement = createElement("p", { id: "restore-context" }, description);
  const warning = createElement("p", { id: "restore-warning", class: "warning", role: "status" });

  const updateMessages = () => {
    descriptionElement.hidden = !description || timeInput.value !== timeInput.defaultValue;
    const source = context.branches.find(({ branch }) => branch === sourceSelect.value);
    const time = timeInput.validity.valid ? parseTime(timeInput.value) : null;
    warning.textContent = source ? describeBranchPoint(source, time) : "";
    warning.hidden = !warning.textContent;
    const parent = source?.parent;
    if (warning.hidden || !parent || !sourceNames.includes(parent)) return;
    const selectParent = () => {
      sourceSelect.value = parent;
      sourceSelect.focus();
      updateMessages();
    };
    warning.append(createButton(`Restore from ${parent} instead`, selectParent));
  };

  const createBranch = async () => {
    const at = parseTime(timeInput.value) ?? timeInput.value;
    const body = { at, from: sourceSelect.value, name: nameInput.value.trim() || null };
    const { idempotencyKey, signal } = dialog;
    /** @type {Branch} */
    const { branch } = await callApi(["tenants", tenant, "restores"], { body, idempotencyKey });
    if (signal.aborted) return discardBranch({ tenant, branch });
    dialog.closeDialog();
    changeView({ tenant, branch });
    showNotice(`Restored ${body.from} as ${branch}.`);
  };

  const handleSubmit = async () => {
    const error = await dialog.runRequest("Restoring", createBranch);
    if (dialog.signal.aborted && hasErrorCode(error, "unavailable")) {
      showNotice("The canceled restore got no response, so it may have created its branch.");
    }
    const nearest = error instanceof ApiError && error.nearestReachable;
    if (!nearest) return;
    const useNearest = () => {
      timeInput.value = formatExactTime(nearest);
      timeInput.dispatchEvent(new Event("input"));
      timeInput.focus();
      showError(dialog.errorElement, null);
    };
    dialog.errorElement.append(createButton("Use that instant", useNearest));
  };

  const dialog = new Dialog({
    title: "Restore to a time",
    content: [
      descriptionElement,
      createTimeField("Time", timeInput, "10 minutes ago"),
      createField("Source branch", sourceSelect),
      warning,
      createField("Name of the new branch (optional)", nameInput),
      createParagraph(
        "The new branch holds every transaction that the source had committed by this time. The source does not change.",
        "hint",
      ),
    ],
    submitLabel: "Restore",
    handleSubmit,
  });
  timeInput.addEventListener("input", updateMessages);
  sourceSelect.addEventListener("change", updateMessages);
  updateMessages();
}

/**
 * A token of the scope `branches` also restores from branches that it cannot list.
 * @param {BranchContext} context
 */
function listSourceNames({ branch, branches, hasBranchScope }) {
  const names = branches.map(({ branch }) => branch);
  if (!hasBranchScope) return names;
  return ["main", branch, ...branches.flatMap(({ parent }) => parent ?? []), ...names];
}

/**
 * Returns a warning, or "" if `time` is before the branch point of `source`.
 * @param {Branch} source
 * @param {string | null} time `null` if only the controller can resolve it.
 */
function describeBranchPoint({ branch, parent, last_inherited_commit: lastCommit }, time) {
  if (!parent || (time && lastCommit && Date.parse(time) < Date.parse(lastCommit))) return "";
  const subject = time ? "This time is" : "This time may be";
  const period = lastCommit ? ` after ${formatTime(lastCommit)}` : "";
  return `${subject} past the branch point of ${branch}. The copy will have no commit made on ${parent}${period}.`;
}

/**
 * The controller completes every request that it has received, so Cancel deletes the result.
 * @param {{tenant: string, branch: string}} target
 */
async function discardBranch(target) {
  await callApi(buildBranchPath(target), { method: "DELETE" }).then(
    () => showNotice(`Canceled the restore, and deleted ${target.branch}.`),
    (error) =>
      showNotice(
        `Cannot delete ${target.branch}, which the canceled restore created: ${error.message}`,
      ),
  );
  reloadView();
}
