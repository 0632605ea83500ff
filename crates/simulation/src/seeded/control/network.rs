//! The compute hosts' and page nodes' answers to a controller, in the production encoding.

use super::Controller;
use crate::seeded::{
    hosts,
    succession::{attest_designation, get_designations},
};
use control_protocol::Network;
use rpc::{
    ErrorKind, Request,
    compute::{
        ComputeStatus, GetCompute, HandOverCompute, HandOverOutcome, ListComputes, PreloadCompute,
        RevokeCompute, StopCompute, UpdateCompute,
    },
    encoding::{decode_value, encode_value},
    page::{CollectGarbage, FindCut, FindShutdownCheckpoint, VerifyHorizon, VerifyReport},
    succession::{AttestDesignation, OpenDesignation, WatchWriter},
};
use std::time::Duration;
use types::{BranchSpec, LogPoint, Lsn, NodeAddress};

impl Controller {
    fn find_cut(&self, request: FindCut) -> LogPoint {
        let spec = &request.spec.log;
        let cut = self.world.update_oracle(spec, |oracle| {
            oracle.log.find_cut(request.time, request.through_lsn)
        });
        cut.unwrap_or(spec.start)
    }

    fn get_ingested_branch(&self, spec: &BranchSpec, lsn: Lsn) -> rpc::Result<layers::Branch> {
        let layers = self
            .page_branches
            .borrow()
            .get(&spec.log.key.branch)
            .cloned();
        let layers = layers.filter(|layers| layers.get_ingested_lsn() >= lsn);
        layers.ok_or_else(|| ErrorKind::Unavailable.with_message(format!("{lsn} is not ingested")))
    }

    fn update_compute(&self, node: &NodeAddress, request: UpdateCompute) -> rpc::Result<()> {
        if self.world.draw_fault(0.1) {
            return Err(ErrorKind::Unavailable.with_message("no response"));
        }
        let branch = request.spec.branch;
        self.world.update_oracle(&branch.log, |oracle| {
            let version = &mut oracle.host_credentials_versions[super::get_host(node)];
            *version = branch.catalog_version.max(*version);
        });
        Ok(())
    }

    async fn verify_horizon(&self, request: VerifyHorizon) -> rpc::Result<VerifyReport> {
        let layers = self.get_ingested_branch(&request.spec, request.horizon)?;
        let verify = async {
            if layers.get_durable_lsn() < request.horizon {
                layers.flush_memtables().await?;
            }
            let (horizon, pins) = (request.horizon, &request.pins);
            // The age of a verification is measured by a clock that is not simulated.
            layers.verify_horizon(horizon, pins, Duration::ZERO).await
        };
        let result = self.store.run_operation(verify).await;
        let report = result.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
        assert_eq!(report.problems, [""; 0], "no fault damages a layer");
        Ok(VerifyReport::default())
    }

    async fn collect_garbage(&self, request: CollectGarbage) -> rpc::Result<()> {
        let layers = self.get_ingested_branch(&request.spec, request.horizon.lsn)?;
        let collection = layers.collect_garbage(request.horizon.lsn, &request.pins);
        let result = self.store.run_operation(collection).await;
        result.map_err(|error| ErrorKind::Unavailable.with_message(error))
    }
}

impl Network for Controller {
    async fn send_request<R: rpc::Request>(
        &self,
        node: &NodeAddress,
        request: &R,
        _: Duration,
    ) -> rpc::Result<R::Response> {
        self.world.sleep_on_host(self.host, 0..20).await;
        let body = encode_value(request)?;
        if self.world.profile.has_host_processes
            && let Some(response) = hosts::send_request(&self.world, node, R::METHOD, &body).await
        {
            return R::decode_response(response?);
        }
        let response = match R::METHOD {
            FindCut::METHOD => encode_value(&self.find_cut(decode_value(&body)?)),
            // A simulated log has no checkpoint records.
            FindShutdownCheckpoint::METHOD => encode_value(&Lsn::ZERO),
            VerifyHorizon::METHOD => {
                encode_value(&self.verify_horizon(decode_value(&body)?).await?)
            }
            CollectGarbage::METHOD => {
                encode_value(&self.collect_garbage(decode_value(&body)?).await?)
            }
            // No writer stops on request, so only a fence ends one.
            StopCompute::METHOD | RevokeCompute::METHOD => {
                Err(ErrorKind::Unavailable.with_message("no response"))
            }
            UpdateCompute::METHOD => {
                encode_value(&self.update_compute(node, decode_value(&body)?)?)
            }
            node::PingPeer::METHOD => encode_value(&self.world.draw_fault(0.5)),
            PreloadCompute::METHOD => encode_value(&()),
            HandOverCompute::METHOD => encode_value(&HandOverOutcome::Suspended),
            GetCompute::METHOD => encode_value(&None::<ComputeStatus>),
            ListComputes::METHOD => encode_value(&Vec::<ComputeStatus>::new()),
            OpenDesignation::METHOD => {
                let OpenDesignation {
                    key,
                    writer_generation,
                } = decode_value(&body)?;
                encode_value(
                    &get_designations(&self.world, node).open_designation(key, writer_generation),
                )
            }
            AttestDesignation::METHOD => encode_value(&attest_designation(
                &self.world,
                node,
                &decode_value(&body)?,
            )),
            // A simulated successor takes over at random.
            WatchWriter::METHOD => encode_value(&()),
            method => panic!("{method} is not simulated"),
        };
        R::decode_response(response?)
    }

    fn send_in_background<R: rpc::Request>(&self, _: &NodeAddress, _: R) {
        // Always lost, so that writers must learn a configuration by themselves.
        assert_eq!(
            R::METHOD,
            UpdateCompute::METHOD,
            "the method is not simulated"
        );
    }
}
