// The dialog that restores an instant.

/** @import { Branch, ExpectedIds, HistoryEvent } from "./api.js" */
/** @import { BranchContext } from "./view.js" */
import { ApiError, buildBranchPath, callApi } from "./api.js";
import { createField, createSelect, createTextInput, createTimeField, Dialog } from "./dialog.js";
import { createButton, createElement, createParagraph, showError, showNotice } from "./dom.js";
import { formatEvent, formatGroup } from "./format.js";
import { findBranch, findParent, isPromoted, parseReplacement } from "./lineage.js";
import { formatExactTime, formatTime, parseTime } from "./time.js";
import { changeView, reloadView } from "./view.js";

/**
 * @param {BranchContext} context
 * @param {HistoryEvent} event
 */
export function openEventRestoreDialog(context, event) {
  const group = event.group ? ` the whole ${formatGroup(event)}` : "";
  const description = `Just before${group}: ${formatEvent(event)}`;
  openRestoreDialog(context, event.restore_at, description, event.database);
}

/**
 * @param {BranchContext} context
 * @param {string} time
 * @param {string} description Explains `time`, so it is hidden once the time or the source is edited.
 * @param {string} database The one that Compare offers on the copy.
 */
export function openRestoreDialog(
  context,
  time = `${new Date().toISOString().slice(0, 19)}Z`,
  description = "",
  database = "",
) {
  const { tenant } = context;
  /** @type {Map<string, ExpectedIds>} */
  const sourceIds = new Map(context.branches.map((source) => [source.branch, source]));
  const sourceSelect = createSelect("restore-source", listSourceNames(context), context.branch);
  const timeInput = createTextInput("restore-time", { value: formatExactTime(time), required: "" });
  const nameInput = createTextInput("restore-name", { placeholder: "restore-TIME" });
  const descriptionElement = createElement("p", { id: "restore-context" }, description);
  const warning = createElement("p", { id: "restore-warning", class: "warning", role: "status" });

  const updateMessages = () => {
    const isEdited =
      timeInput.value !== timeInput.defaultValue || sourceSelect.value !== context.branch;
    descriptionElement.hidden = !description || isEdited;
    const source = findBranch(context, sourceSelect.value);
    const time = timeInput.validity.valid ? parseTime(timeInput.value) : null;
    // A description comes from the source's own history, which its parent may not share.
    const hints = source && descriptionElement.hidden ? listSourceHints(context, source, time) : [];
    const buttons = hints.flatMap(({ name, ids }) => {
      if (!name) return [];
      const selectSource = () => {
        if (ids) sourceIds.set(name, ids);
        sourceSelect.value = name;
        sourceSelect.focus();
        updateMessages();
      };
      return createButton(`Restore from ${name} instead`, selectSource);
    });
    warning.replaceChildren(hints.map(({ text }) => text).join(" "), ...buttons.reverse());
    warning.hidden = hints.length === 0;
  };

  const createBranch = async () => {
    const at = parseTime(timeInput.value) ?? timeInput.value;
    const body = { at, from: sourceSelect.value, name: nameInput.value.trim() || null };
    const request = {
      body,
      idempotencyKey: dialog.beginAttempt(),
      expected: sourceIds.get(body.from),
    };
    const isRepeated = dialog.isOutcomeUnknown();
    const response = callApi(["tenants", tenant, "restores"], request);
    /** @type {Branch} */
    const copy = await dialog.trackOutcome("restore", response);
    const { branch } = copy;
    if (copy.deleted_at) {
      dialog.closeDialog();
      reloadView();
      return dialog.showSuccess(`The restore created ${branch}, which has been deleted since.`);
    }
    if (dialog.signal.aborted) {
      const isRenamed = body.name ? branch !== body.name : !branch.startsWith("restore-");
      if (!isRepeated && !isRenamed) return discardBranch(copy);
      return showNotice(
        `The restore has created ${branch}, which is kept because it may be in use.`,
      );
    }
    dialog.closeDialog();
    changeView({ tenant, branch, database });
    dialog.showSuccess(`Restored ${body.from} as ${branch}.`);
  };

  const handleSubmit = async () => {
    const error = await dialog.runRequest("Restoring", createBranch);
    if (dialog.signal.aborted && dialog.isOutcomeUnknown()) {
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
 * Returns why `source` may lack commits from before `time`, each with the `name` of a branch that has them.
 * @param {BranchContext} context
 * @param {Branch} source
 * @param {string | null} time `null` if only the controller can resolve it.
 */
function listSourceHints(context, source, time) {
  /** @type {{text: string, name: string | null, ids?: ExpectedIds}[]} */
  const hints = [];
  const text = isPromoted(source) ? "" : describeBranchPoint(source, time);
  const parent = text && !isParentDeleted(context, source) ? source.parent : null;
  const replacedName = (text && source.parent) || source.branch;
  const replacement = parseReplacement(replacedName);
  const isLater = replacement && time !== null && Date.parse(time) >= Date.parse(replacement.time);
  const ids = { tenant_id: source.tenant_id, branch_id: source.parent_id };
  if (text) hints.push({ text, name: isLater ? null : parent, ids });
  if (replacement && (isLater || time === null)) {
    const { name } = replacement;
    hints.push({
      text: `${replacedName} was replaced at ${formatTime(replacement.time)}, and has no commit made on ${name} since.`,
      name: listSourceNames(context).includes(name) ? name : null,
    });
  }
  return hints;
}

/**
 * Another branch may have taken the name of the parent of `child`.
 * @param {BranchContext} context
 * @param {Branch} child
 */
function isParentDeleted(context, child) {
  const mayBeUnlisted = context.hasBranchScope && !findBranch(context, child.parent ?? "");
  return !mayBeUnlisted && !findParent(context, child);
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
 * @param {Branch} target
 */
async function discardBranch(target) {
  await callApi(buildBranchPath(target), { method: "DELETE", expected: target }).then(
    () => showNotice(`Canceled the restore, and deleted ${target.branch}.`),
    (error) =>
      showNotice(
        `Cannot delete ${target.branch}, which the canceled restore created: ${error.message}`,
      ),
  );
  reloadView();
}
