//! An exhaustive check of the client's clock as evidence that a read is current.

use simulation::model::{check_model, read::ReadModel};

#[test]
fn frozen_host_answers_no_request_from_after_its_lease() {
    println!("{} states", check_model(ReadModel));
}
