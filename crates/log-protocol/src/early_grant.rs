//! Renews a lease without waiting for the journal.
//!
//! A grant is not stored. Its reply waits for the journal only because the status in it acknowledges
//! frames. With the status of an earlier reply, it equals that of a renewal which overtook the appends
//! since then, provided that nothing else has changed.

use crate::{Acceptor, Answer, Command, Context, Reply, Request, Status};

/// The status in a log's latest grant that has waited for the journal.
#[derive(Clone, Copy, Debug, Default)]
pub struct EarlyGrants(Option<Status>);

impl EarlyGrants {
    /// `reply` must be ready to be sent.
    pub fn record_durable_reply(&mut self, reply: &Reply) {
        if let Reply::Answered {
            status,
            answer: Answer::LeaseGranted { .. },
            ..
        } = reply
        {
            self.0 = Some(*status);
        }
    }

    /// Returns a reply that may be sent at once, or `None` if `request` must take the ordinary path.
    pub fn grant_lease(
        &self,
        acceptor: &mut Acceptor,
        request: &Request,
        context: &Context,
    ) -> Option<Reply> {
        let (durable, current) = (self.0?, acceptor.get_status(context.now.monotonic));
        let get_standing = |it: Status| (it.generation, it.version, it.term, it.is_synchronized);
        let is_unchanged = get_standing(current) == get_standing(durable)
            && current.is_confirmed
            && !acceptor.get_state().is_deleted;
        let is_renewal = request.generation == current.generation
            && matches!(request.command, Command::RenewLease { term, .. } if term == current.term);
        if !is_unchanged || !is_renewal {
            return None;
        }
        let mut outcome = acceptor.handle_request(request.clone(), context);
        assert!(outcome.records.is_empty(), "a renewal must store nothing");
        if let Reply::Answered { status, .. } = &mut outcome.reply {
            *status = durable;
        }
        Some(outcome.reply)
    }
}
