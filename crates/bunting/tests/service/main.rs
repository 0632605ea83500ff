//! The service as customers and operators use it: the cut rule, refusals, the API and access.

mod access;
mod branch_access;
mod certificates;
mod cut_rule;
mod fixture;
mod fleet;
mod invalid_input;
mod neighbours;
mod operations;
mod refusals;
mod reports;
mod rest_api;
mod rotation;
mod shedding;
mod two_controllers;
mod undelete;
mod unknown_outcomes;
