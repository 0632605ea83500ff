//! The zone's records, and the response to each query.

use super::addresses::resolve_addresses;
use crate::Controller;
use hickory_server::{
    net::runtime::Time,
    proto::{
        op::{Edns, Header, HeaderCounts, Metadata, OpCode, ResponseCode},
        rr::{
            Name, RData, Record, RecordType,
            rdata::{NS, SOA},
        },
    },
    server::{Request, RequestHandler, ResponseHandler, ResponseInfo},
    zone_handler::MessageResponseBuilder,
};
use std::sync::Arc;

/// A session that a stale answer sends to another proxy is relayed until it ends.
const ADDRESS_TTL_SECONDS: u32 = 1;
/// Also bounds how long a resolver caches an empty answer.
const SOA_TTL_SECONDS: u32 = 30;
const NS_TTL_SECONDS: u32 = 3600;
const UDP_PAYLOAD_BYTES_MAX: u16 = 1232;

pub struct Zone {
    pub origin: Name,
    pub controller: Arc<Controller>,
}

impl Zone {
    fn build_soa(&self) -> Record {
        let primary = self.controller.options.dns.name_servers[0].clone();
        // The zone has no transfers, so nothing reads the serial number and the three intervals.
        let soa = SOA::new(primary, Name::root(), 1, 3600, 600, 86_400, SOA_TTL_SECONDS);
        Record::from_rdata(self.origin.clone(), SOA_TTL_SECONDS, RData::SOA(soa))
    }

    async fn find_records(&self, request: &Request) -> Result<Vec<Record>, ResponseCode> {
        if request.metadata.op_code != OpCode::Query {
            return Err(ResponseCode::NotImp);
        }
        if request.edns.as_ref().is_some_and(|edns| edns.version() > 0) {
            return Err(ResponseCode::BADVERS);
        }
        let query = request
            .request_info()
            .or(Err(ResponseCode::FormErr))?
            .query
            .original();
        let name = query.name();
        if !self.origin.zone_of(name) {
            return Err(ResponseCode::Refused);
        }
        let build_record = |ttl, data| Record::from_rdata(name.clone(), ttl, data);
        Ok(match query.query_type() {
            RecordType::AXFR | RecordType::IXFR => return Err(ResponseCode::Refused),
            RecordType::SOA if *name == self.origin => vec![self.build_soa()],
            RecordType::NS if *name == self.origin => {
                let servers = self.controller.options.dns.name_servers.iter().cloned();
                servers
                    .map(|server| build_record(NS_TTL_SECONDS, RData::NS(NS(server))))
                    .collect()
            }
            record_type @ (RecordType::A | RecordType::AAAA | RecordType::ANY) => {
                resolve_addresses(
                    &self.controller,
                    &name.to_lowercase().to_ascii(),
                    record_type == RecordType::AAAA,
                )
                .await
                // Unlike an empty answer, this makes a resolver ask another controller.
                .ok_or(ResponseCode::ServFail)?
                .into_iter()
                .map(|address| build_record(ADDRESS_TTL_SECONDS, address.into()))
                .collect()
            }
            _ => Vec::new(),
        })
    }
}

#[async_trait::async_trait]
impl RequestHandler for Zone {
    async fn handle_request<R: ResponseHandler, T: Time>(
        &self,
        request: &Request,
        mut handler: R,
    ) -> ResponseInfo {
        metrics::counter!("bunting_controller_dns_queries_total").increment(1);
        let mut metadata = Metadata::response_from_request(&request.metadata);
        let result = self.find_records(request).await;
        metadata.authoritative = result.is_ok();
        let soa = result
            .as_ref()
            .is_ok_and(Vec::is_empty)
            .then(|| self.build_soa());
        let answers = result.unwrap_or_else(|code| {
            metadata.response_code = code;
            Vec::new()
        });
        let mut edns = Edns::new();
        edns.set_max_payload(UDP_PAYLOAD_BYTES_MAX);
        let response =
            MessageResponseBuilder::new(&request.queries, request.edns.as_ref().and(Some(&edns)))
                .build(metadata, &answers, [], &soa, []);
        handler
            .send_response(response)
            .await
            .unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot send a DNS response");
                Header {
                    metadata,
                    counts: HeaderCounts::default(),
                }
                .into()
            })
    }
}
