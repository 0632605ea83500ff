//! The branch that a startup message names. No I/O.
//!
//! The route is the suffix of the user name `ROLE.TENANT.BRANCH`, the value of the setting
//! `bunting.route`, or that of the TLS server name. Tenant and branch names contain no dot,
//! so a role's name may contain any. `BRANCH~TIME` names a past instant of the branch, `BRANCH~pooled` its pool,
//! and `BRANCH~replica` its read replicas.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;

use crate::refusal::Refusal;
use bytes::Bytes;
use types::Timestamp;
use types::names::{
    INSTANT_SEPARATOR, OWNER_ROLE, POOLED_SUFFIX, REPLICA_SUFFIX, ROUTE_PARAMETER,
    parse_instant_suffix,
};

/// The length and the protocol version.
const HEADER_BYTES: usize = 8;
const USER_PARAMETER: &[u8] = b"user";
const SETTING_SOURCE: &str = "bunting.route (from options or PGOPTIONS)";
const HOST_SOURCE: &str = "the host name";

/// A name and a value, in the client's encoding.
type Parameter<'a> = [&'a [u8]; 2];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub tenant: String,
    pub branch: String,
    /// The instant of a read-only session.
    pub time: Option<Timestamp>,
    /// See `rpc::instants::ResolveInstant::cut_hash`.
    pub cut_hash: Option<u32>,
    pub is_pooled: bool,
    pub is_replica: bool,
}

impl Route {
    pub fn new(tenant: String, branch: String) -> Self {
        Self {
            tenant,
            branch,
            time: None,
            cut_hash: None,
            is_pooled: false,
            is_replica: false,
        }
    }

    fn from_names(tenant: &str, branch: &str) -> Result<Self, Refusal> {
        let (branch, suffix) = branch
            .split_once(INSTANT_SEPARATOR)
            .map_or((branch, None), |(branch, suffix)| (branch, Some(suffix)));
        let parse_time = |suffix| {
            parse_instant_suffix(suffix).ok_or_else(|| {
                Refusal::new_rejection(format!(
                    "invalid instant {suffix:?}: use the URL from `bunting branch url --at`"
                ))
            })
        };
        let is_pooled = suffix.is_some_and(|it| it.eq_ignore_ascii_case(POOLED_SUFFIX));
        let is_replica = suffix.is_some_and(|it| it.eq_ignore_ascii_case(REPLICA_SUFFIX));
        let instant = suffix
            .filter(|_| !is_pooled && !is_replica)
            .map(parse_time)
            .transpose()?;
        Ok(Self {
            is_pooled,
            is_replica,
            time: instant.map(|(time, _)| time),
            cut_hash: instant.and_then(|(_, hash)| hash),
            tenant: node::parse_name(tenant).map_err(Refusal::new_rejection)?,
            branch: node::parse_name(branch).map_err(Refusal::new_rejection)?,
        })
    }

    fn has_same_branch(&self, other: &Self) -> bool {
        (&self.tenant, &self.branch) == (&other.tenant, &other.branch)
    }
}

/// Returns the route in the startup message `packet`, and the message for PostgreSQL, in which the
/// user name is only the role. `host_route` is the route of the TLS server name.
pub fn extract_route(packet: &[u8], host_route: Option<Route>) -> Result<(Route, Bytes), Refusal> {
    let (header, body) = packet.split_at(HEADER_BYTES);
    let fields: Vec<&[u8]> = body.split(|byte| *byte == 0).collect();
    let mut parameters: Vec<Parameter> = fields.as_chunks().0.to_vec();
    let is_terminated = fields.len().is_multiple_of(2) && parameters.pop() == Some([b"", b""]);
    if !is_terminated || parameters.iter().any(|[name, _]| name.is_empty()) {
        return Err(Refusal::protocol_violation(
            "the startup message is not a terminated list of names and values",
        ));
    }
    // As in PostgreSQL, the last value of a repeated parameter applies.
    let user = parameters.iter().rfind(|[name, _]| *name == USER_PARAMETER);
    let user = user.map(|[_, value]| *value).unwrap_or_default();
    let setting = find_route_setting(&parameters)?;
    if let (Some(setting), Some(host_route)) = (&setting, &host_route)
        && !setting.has_same_branch(host_route)
    {
        return Err(describe_conflict(
            (setting, SETTING_SOURCE),
            (host_route, HOST_SOURCE),
        ));
    }
    let source = if setting.is_some() {
        SETTING_SOURCE
    } else {
        HOST_SOURCE
    };
    let (role, route) = resolve_user(user, setting.or(host_route), source)?;
    if route.time.is_some() && role != OWNER_ROLE.as_bytes() {
        return Err(Refusal::new_rejection(format!(
            "only {OWNER_ROLE} can open a past instant, because other roles' passwords and grants \
             may have changed since; use the URL from `bunting branch url --at`"
        )));
    }
    parameters.retain(|[name, _]| *name != USER_PARAMETER);
    parameters.insert(0, [USER_PARAMETER, role]);
    Ok((route, encode_startup(header, &parameters)))
}

fn describe_conflict(first: (&Route, &str), second: (&Route, &str)) -> Refusal {
    let [first, second] = [first, second].map(|(route, source)| {
        let time = route
            .time
            .map_or(String::new(), |time| format!(" at {time}"));
        format!("{}.{}{time} in {source}", route.tenant, route.branch)
    });
    Refusal::new_rejection(format!(
        "the connection names two branches: {first}, and {second}"
    ))
}

/// Returns the role and the route for the user name `user`, and the route `setting` from `source`.
fn resolve_user<'a>(
    user: &'a [u8],
    setting: Option<Route>,
    source: &str,
) -> Result<(&'a [u8], Route), Refusal> {
    match (split_user(user), setting) {
        (result, None) => result,
        // A host name carries no instant.
        (Ok((role, route)), Some(setting))
            if route == setting || setting.time.is_none() && route.has_same_branch(&setting) =>
        {
            let is_pooled = route.is_pooled || setting.is_pooled;
            let is_replica = route.is_replica || setting.is_replica;
            Ok((
                role,
                Route {
                    is_pooled,
                    is_replica,
                    ..route
                },
            ))
        }
        (Ok((role, route)), Some(setting))
            if role == OWNER_ROLE.as_bytes() || route.tenant == setting.tenant =>
        {
            Err(describe_conflict(
                (&route, "the user name"),
                (&setting, source),
            ))
        }
        // The whole name is a role, such as `ann.lee@example.com`. If the suffix was meant as a
        // route, no such role exists and authentication fails.
        (_, Some(setting)) => Ok((user, setting)),
    }
}

fn split_user(user: &[u8]) -> Result<(&[u8], Route), Refusal> {
    let parts: Vec<&[u8]> = user.rsplitn(3, |byte| *byte == b'.').collect();
    let [branch, tenant, role] = parts[..] else {
        return Err(Refusal::new_rejection(format!(
            "user {:?} names no branch: log in as ROLE.TENANT.BRANCH, as in the URL from \
             `bunting branch show`",
            String::from_utf8_lossy(user)
        )));
    };
    let [tenant, branch] = [tenant, branch].map(String::from_utf8_lossy);
    Ok((role, Route::from_names(&tenant, &branch)?))
}

/// Finds `bunting.route` in `options`, or as a parameter of its own. As in PostgreSQL, the last
/// value applies, and a parameter overrides `options`.
fn find_route_setting(parameters: &[Parameter]) -> Result<Option<Route>, Refusal> {
    let decoded: Vec<_> = parameters
        .iter()
        .map(|parameter| parameter.map(String::from_utf8_lossy))
        .collect();
    let parameters = decoded.iter().map(|[name, value]| (&**name, &**value));
    let options = parameters
        .clone()
        .filter(|(name, _)| *name == "options")
        .flat_map(|(_, value)| value.split_ascii_whitespace())
        .filter_map(|word| {
            let setting = word.strip_prefix("-c").or(word.strip_prefix("--"));
            setting.unwrap_or(word).split_once('=')
        });
    let Some((_, value)) = options
        .chain(parameters)
        .rfind(|(name, _)| name.eq_ignore_ascii_case(ROUTE_PARAMETER))
    else {
        return Ok(None);
    };
    let (tenant, branch) = value.split_once('.').ok_or_else(|| {
        Refusal::new_rejection(format!(
            "{ROUTE_PARAMETER} is {value:?}, expected TENANT.BRANCH"
        ))
    })?;
    Route::from_names(tenant, branch).map(Some)
}

fn encode_startup(header: &[u8], parameters: &[Parameter]) -> Bytes {
    let mut packet = header.to_vec();
    for field in parameters.as_flattened() {
        packet.extend_from_slice(field);
        packet.push(0);
    }
    packet.push(0);
    let length = packet.len() as u32;
    packet[..4].copy_from_slice(&length.to_be_bytes());
    packet.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_packet(parameters: &[u8]) -> Vec<u8> {
        let length = (HEADER_BYTES + parameters.len() + 1) as u32;
        [&length.to_be_bytes(), b"\0\x03\0\x02", parameters, b"\0"].concat()
    }

    #[test]
    fn finds_the_route_and_changes_only_the_user_name() {
        for (user, rest, expected_role) in [
            ("owner.acme.main", "", "owner"),
            ("a.b@c.d.acme.main", "options\0\0database\0app\0", "a.b@c.d"),
            ("owner.acme.main", "bunting.route\0acme.main\0", "owner"),
            ("owner", "options\0-cbunting.route=acme.main\0", "owner"),
            (
                "a.b.c",
                "options\0-c a=1 -c bunting.route=acme.main\0",
                "a.b.c",
            ),
            ("a.b@c.d", "bunting.route\0acme.main\0", "a.b@c.d"),
            (
                "a",
                "options\0-cbunting.route=b.c  --Bunting.Route=acme.main\0",
                "a",
            ),
            (
                "a",
                "bunting.route\0acme.main\0options\0-cbunting.route=b.c\0",
                "a",
            ),
        ] {
            let [packet, expected] = [user, expected_role]
                .map(|name| build_packet(format!("user\0{name}\0{rest}").as_bytes()));
            let (route, forwarded) = extract_route(&packet, None).unwrap();
            assert_eq!([route.tenant, route.branch], ["acme", "main"]);
            assert_eq!(forwarded, expected);
        }
    }

    #[test]
    fn finds_the_instant_also_beside_a_host_name() {
        let time = Timestamp(1_799_240_709_120_000);
        let name = types::names::format_instant_name("main", time, Some(0xab));
        let packet = build_packet(format!("user\0owner.acme.{name}\0").as_bytes());
        let live_route = Route::new("acme".into(), "main".into());
        for host_route in [None, Some(live_route.clone())] {
            let (route, _) = extract_route(&packet, host_route).unwrap();
            assert!(route.has_same_branch(&live_route));
            assert_eq!((route.time, route.cut_hash), (Some(time), Some(0xab)));
        }
    }

    #[test]
    fn forwards_the_last_user_name_in_its_own_encoding() {
        let packet = build_packet(b"user\0a.b.c\0user\0ren\xe9.acme.main\0");
        let (_, forwarded) = extract_route(&packet, None).unwrap();
        assert_eq!(forwarded, build_packet(b"user\0ren\xe9\0"));
    }

    #[test]
    fn names_the_cause_of_a_bad_route() {
        for (parameters, expected) in [
            ("user\0bunting.route\0", "names no branch"),
            ("database\0app\0", "names no branch"),
            ("user\0owner.acme.\0", "invalid name"),
            ("bunting.route\0acme\0", "expected TENANT.BRANCH"),
            ("bunting.route\0a/../b.main\0", "invalid name"),
            ("user\0owner.a.b\0bunting.route\0c.d\0", "two branches"),
            ("user\0web.a.b\0bunting.route\0a.c\0", "two branches"),
            ("user\0owner.a.b~noon\0", "invalid instant"),
            ("user\0web.a.b~20270106T130509Z\0", "only owner"),
            ("user\0owner.a.b", "terminated list"),
            ("user\0owner.a.b\0\0x\0", "terminated list"),
        ] {
            let refusal = extract_route(&build_packet(parameters.as_bytes()), None).unwrap_err();
            assert!(refusal.message.contains(expected), "{refusal:?}");
        }
    }
}
