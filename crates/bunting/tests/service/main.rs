//! The service as customers and operators use it: the cut rule, refusals, the API and access.

mod access;
mod access_limits;
mod api_proxy;
mod branch_access;
mod branch_limit;
mod bug_fixtures;
mod certificates;
mod cut_rule;
mod erased_branches;
mod expiries;
mod fixture;
mod fleet;
mod invalid_input;
mod late_requests;
mod neighbours;
mod operations;
mod preconditions;
mod refusals;
mod reports;
mod rest_api;
mod revoked_tokens;
mod rotation;
mod shedding;
mod two_controllers;
mod undelete;
mod unknown_outcomes;
