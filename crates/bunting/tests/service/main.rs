//! The service as customers and operators use it: the cut rule, refusals, the API and access.

mod cut_rule;
mod invalid_input;
mod refusals;
