// The dialogs that promote, expire, delete and undelete a branch.

/** @import { Branch } from "./api.js" */
/** @import { BranchContext } from "./view.js" */
import { buildBranchPath, callApi, listBranches } from "./api.js";
import { createField, createSelect, createTextInput, createTimeField, Dialog } from "./dialog.js";
import { createParagraph } from "./dom.js";
import { findBranch, findOriginName } from "./lineage.js";
import { formatExactTime, formatTime, parseTime } from "./time.js";
import { changeView } from "./view.js";

const CHECK_MILLISECONDS = 3000;

/**
 * @param {{title: string, content: Node[], submitLabel: string, isDestructive?: boolean}} options
 * @param {string} progressText
 * @param {(idempotencyKey: string) => Promise<{branch: string, notice: string}>} sendChange Returns
 *   the branch to show next, and the text that reports the change.
 * @param {Branch} [target] A live branch that the change renames or deletes.
 */
function confirmChange(options, progressText, sendChange, target) {
  const isUnchanged = async () =>
    target !== undefined &&
    (await listBranches(target.tenant, { signal: AbortSignal.timeout(CHECK_MILLISECONDS) })).some(
      ({ branch, branch_id }) => branch === target.branch && branch_id === target.branch_id,
    );
  const applyChange = async () => {
    const response = sendChange(dialog.beginAttempt());
    const { branch, notice } = await dialog.trackOutcome(
      `change "${options.title}"`,
      response,
      isUnchanged,
    );
    changeView(dialog.signal.aborted ? {} : { branch });
    dialog.closeDialog();
    dialog.showSuccess(notice);
  };
  /** @type {Dialog} */
  const dialog = new Dialog({
    ...options,
    handleSubmit: () => dialog.runChange(progressText, applyChange),
  });
}

/** @param {BranchContext} context */
function renderMainWarning({ tenant, branch }) {
  const text = `This is the main branch of ${tenant}. Once it is deleted, applications that use it cannot connect.`;
  return branch === "main" ? [createParagraph(text, "warning")] : [];
}

/** @param {BranchContext} context */
export function openPromoteDialog(context) {
  const names = context.branches
    .map(({ branch }) => branch)
    .filter((name) => name !== context.branch);
  const select = createSelect("promote-replace", names, findOriginName(context));
  const content = [
    createField("Branch to replace", select),
    createParagraph(
      `${context.branch} takes over that branch's name and URL, and its own URL stops working. Open connections to both are closed.`,
    ),
    createParagraph(
      "The replaced branch is kept under a new name. Commits that only it has are not carried over.",
      "warning",
    ),
  ];
  const options = {
    title: `Promote ${context.branch}`,
    content,
    submitLabel: "Promote",
    isDestructive: true,
  };
  confirmChange(
    options,
    "Promoting",
    async (idempotencyKey) => {
      const replaced = findBranch(context, select.value);
      const expected = { ...findBranch(context), replaced_branch_id: replaced?.branch_id };
      const request = { body: { replace: select.value }, idempotencyKey, expected };
      /** @type {Branch & {previous: Branch, reset_sequences: {sequence: string}[] | null}} */
      const promotion = await callApi(buildBranchPath(context, "promote"), request);
      const { branch, previous, reset_sequences: resets } = promotion;
      // A repeated request returns the branches as they are now.
      if (branch !== select.value || promotion.deleted_at) {
        const change = promotion.deleted_at ? "deleted" : `renamed to ${branch}`;
        const notice = `${context.branch} became ${select.value}, but it has been ${change} since.`;
        return { branch: "", notice };
      }
      let warning = resets ? "" : " It was not checked for dropped or restarted sequences.";
      if (resets?.length) {
        const names = resets.map(({ sequence }) => sequence).join(", ");
        warning = ` It may have dropped or restarted these sequences, which can repeat its values: ${names}.`;
      }
      return {
        branch,
        notice: `${context.branch} is now ${branch}. The previous ${branch} is kept as ${previous.branch}.${warning}`,
      };
    },
    findBranch(context),
  );
}

/** @param {BranchContext} context */
export function openExpiryDialog(context) {
  const expiry = findBranch(context)?.expires_at;
  const input = createTextInput("expiry-time", {
    value: expiry ? formatExactTime(expiry) : "",
    placeholder: "No expiry",
  });
  const content = [
    createTimeField("Delete the branch at", input, "2 hours"),
    createParagraph("Leave the field empty to keep the branch until you delete it."),
    ...renderMainWarning(context),
  ];
  const options = { title: `Expiry of ${context.branch}`, content, submitLabel: "Save" };
  confirmChange(options, "Saving", async (idempotencyKey) => {
    const body = { expires_at: parseTime(input.value) ?? (input.value.trim() || null) };
    const request = { method: "PUT", body, idempotencyKey, expected: findBranch(context) };
    /** @type {Branch} */
    const { branch, expires_at } = await callApi(buildBranchPath(context, "expiry"), request);
    return {
      branch,
      notice: expires_at
        ? `${branch} expires at ${formatTime(expires_at)}.`
        : `${branch} does not expire.`,
    };
  });
}

/** @param {BranchContext} context */
export function openDeleteDialog(context) {
  const content = [
    createParagraph(
      "Its connections are closed, and its URL stops working. Its child branches stay. You can undelete it within the retention window.",
    ),
    ...renderMainWarning(context),
  ];
  const options = {
    title: `Delete ${context.branch}`,
    content,
    submitLabel: "Delete",
    isDestructive: true,
  };
  confirmChange(
    options,
    "Deleting",
    async (idempotencyKey) => {
      const request = { method: "DELETE", idempotencyKey, expected: findBranch(context) };
      /** @type {Branch} */
      const { branch, deleted_at } = await callApi(buildBranchPath(context), request);
      if (!deleted_at)
        return {
          branch,
          notice: `${context.branch} was deleted, but it has been undeleted since.`,
        };
      return {
        branch: "",
        notice: `Deleted ${context.branch}. The branch list has it under "Deleted".`,
      };
    },
    findBranch(context),
  );
}

/** @param {Branch} target */
export function openUndeleteDialog(target) {
  const input = createTextInput("undelete-name", { value: target.branch, required: "" });
  const content = [createField("Name, which no live branch may have", input)];
  const options = { title: `Undelete ${target.branch}`, content, submitLabel: "Undelete" };
  confirmChange(options, "Undeleting", async (idempotencyKey) => {
    const request = { body: { name: input.value.trim() }, idempotencyKey, expected: target };
    /** @type {Branch} */
    const { branch, deleted_at } = await callApi(buildBranchPath(target, "undelete"), request);
    if (deleted_at)
      return { branch: "", notice: `${branch} was undeleted, but it has been deleted since.` };
    return { branch, notice: `Undeleted ${branch}.` };
  });
}
