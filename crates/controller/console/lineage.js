// Finds branches and their relatives in the list that a dialog was opened with.

/** @import { Branch } from "./api.js" */
/** @import { BranchContext } from "./view.js" */

/** A promotion appends this to the name of the branch that it replaces. */
const REPLACED_SUFFIX = /-before-(\d{4})(\d\d)(\d\d)T(\d\d)(\d\d)(\d\d)Z(?:-\d+)?$/;

/**
 * @param {BranchContext} context
 * @param {string} name
 */
export function findBranch(context, name = context.branch) {
  return context.branches.find(({ branch }) => branch === name);
}

/**
 * @param {BranchContext} context
 * @param {Branch | undefined} child
 */
export function findParent(context, child) {
  return context.branches.find(({ branch_id }) => branch_id === child?.parent_id);
}

/**
 * Returns the name of the branch that the selected one is a copy of, following promotions. Returns
 * `undefined` if its parent is deleted, or is itself a copy, so that either of two may be meant.
 * @param {BranchContext} context
 */
export function findOriginName(context) {
  const parent = findParent(context, findBranch(context));
  const replaced = [context.branch, parent?.branch].find((it) => it && REPLACED_SUFFIX.test(it));
  if (replaced) return replaced.replace(REPLACED_SUFFIX, "");
  return parent?.branch === "main" || !parent?.parent_id ? parent?.branch : undefined;
}

/**
 * Returns whether a promotion has made `branch` the continuation of its parent.
 * @param {Branch} branch
 */
export function isPromoted({ branch, parent }) {
  const name = branch.replace(REPLACED_SUFFIX, "");
  return name === "main" || name === parent?.replace(REPLACED_SUFFIX, "");
}

/**
 * Returns the name that a promotion has taken from the branch `name`, and the start of that second.
 * @param {string} name
 */
export function parseReplacement(name) {
  const match = REPLACED_SUFFIX.exec(name);
  if (!match) return undefined;
  const [, year, month, day, ...clock] = match;
  return { name: name.slice(0, match.index), time: `${year}-${month}-${day}T${clock.join(":")}Z` };
}
