use super::*;
use crate::{MemberProcess, MemberSet, ShardAssignment, ValidatorKeys};

const FIRST: u16 = NodeId::FIRST_JOINED.0;

fn create_validator(key: u8) -> ValidatorKeys {
    ValidatorKeys {
        signing_key: PublicKey([key; 32]),
        bls_key: [0; 96],
        bls_proof: [0; 48],
    }
}

/// Two shards. Nodes 0 and 1 are validators, 2 is a collator and 3 a gateway. Each key repeats its node's id.
fn create_chain() -> (Genesis, Topology) {
    let assignment = ShardAssignment {
        collators: vec![0],
        committee: vec![0, 1],
    };
    let config = EpochConfig {
        validators: [0, 1].map(create_validator).into(),
        collators: vec![PublicKey([2; 32])],
        shards: vec![assignment; 2],
        ..EpochConfig::new(2)
    };
    let create_verifier = |validator| Role::Verifier {
        validator,
        shards: ShardSet::all(2),
        runs_consensus: true,
    };
    let roles = [
        create_verifier(0),
        create_verifier(1),
        Role::Collator { index: 0 },
        Role::Gateway,
    ];
    let nodes = (0..)
        .zip(roles)
        .map(|(key, role)| NodeEntry::new(format!("process-{key}"), role, PublicKey([key; 32])));
    let genesis = Genesis {
        name: String::new(),
        is_test_chain: true,
        config,
        shards: Vec::new(),
    };
    (genesis, Topology::new(nodes.collect()))
}

fn create_process(member_key: u8, key: u8) -> MemberProcess {
    MemberProcess {
        name: format!("process-{key}"),
        member_key: PublicKey([member_key; 32]),
        public_key: PublicKey([key; 32]),
        peer_address: "127.0.0.1:1".into(),
        admin_address: "127.0.0.1:2".into(),
        api_url: None,
        site: None,
    }
}

#[test]
fn replaced_validator_leaves_after_its_successor_has_joined() {
    let (genesis, file) = create_chain();
    let (mut membership, mut next) = (Membership::new(&genesis.config), genesis.config.clone());
    assert!(
        file.apply_membership(&genesis, &membership)
            .iter()
            .eq(file.iter())
    );
    next.validators[0] = create_validator(7);
    let processes = [create_process(7, 8), create_process(7, 7)];
    (membership
        .joined
        .admit_processes(&Default::default(), &genesis.config, &next, &processes))
    .unwrap();
    membership.next = Some((&next).into());
    let pending = file.apply_membership(&genesis, &membership);
    assert!(pending.iter().eq(file.iter()));
    assert_eq!(
        pending.get_status(NodeId(FIRST)),
        Some(MemberStatus::Joining)
    );

    membership.previous = Some(std::mem::replace(
        &mut membership.current,
        membership.next.take().unwrap(),
    ));
    let active = file.apply_membership(&genesis, &membership);
    assert!(
        active
            .iter()
            .eq(pending.select_members(&genesis, &(&next).into()).iter())
    );
    assert_eq!(active.find_consensus_node(0), Some(NodeId(FIRST + 1)));
    for shard in 0..2 {
        let expected = [(NodeId(1), 1), (NodeId(FIRST + u16::from(shard)), 0)];
        assert_eq!(active.list_verifiers(ShardId(shard)), expected);
    }
    assert_eq!(active.get_status(NodeId(0)), Some(MemberStatus::Leaving));
    assert!(!active.is_released(NodeId(0)));

    membership.previous = None;
    let retired = file.apply_membership(&genesis, &membership);
    let ids = Vec::from_iter(retired.iter_all().map(|(id, ..)| id.0));
    assert_eq!(ids, [1, 2, 3, FIRST, FIRST + 1]);
    assert!(retired.is_released(NodeId(0)));
}

#[test]
fn roles_follow_the_keys_when_validators_are_renumbered() {
    let (genesis, file) = create_chain();
    let mut config = genesis.config.clone();
    config.validators.remove(0);
    (config.shards[0].committee, config.shards[1].committee) = (vec![], vec![0]);
    let topology = file.select_members(&genesis, &(&config).into());
    assert_eq!(topology.find_consensus_node(0), Some(NodeId(1)));
    assert_eq!(topology.list_shards(&config, NodeId(1)), ShardSet(0b10));
}

#[test]
fn only_the_processes_of_new_members_are_admitted() {
    let current = create_chain().0.config;
    let mut next = current.clone();
    next.validators[0] = create_validator(7);
    let valid = create_process(7, 7);
    let alter = |update: fn(&mut MemberProcess)| {
        let mut process = valid.clone();
        update(&mut process);
        vec![process]
    };
    let mut joined = Membership::new(&current).joined;
    for (processes, expected) in [
        (vec![create_process(7, 8)], "has no process with its key"),
        (
            vec![valid.clone(), create_process(1, 8)],
            "belongs to no new member",
        ),
        (vec![valid.clone(); 2], "has the public_key of another"),
        (alter(|process| process.name = "../key".into()), "name is"),
        (
            alter(|process| process.peer_address = "host".into()),
            "peer_address is",
        ),
        (
            alter(|process| process.api_url = Some("http://host".into())),
            "a verifier has none",
        ),
    ] {
        let error = joined
            .admit_processes(&Default::default(), &current, &next, &processes)
            .unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
    let mut admit_processes = |next: &EpochConfig, processes: &[MemberProcess]| {
        joined
            .admit_processes(&Default::default(), &current, next, processes)
            .unwrap();
        Vec::from_iter(joined.iter().map(|(id, _)| id.0))
    };
    let processes = [valid];
    assert_eq!(admit_processes(&next, &processes), [FIRST]);
    assert_eq!(admit_processes(&next, &processes), [FIRST]);
    assert!(admit_processes(&current, &[]).is_empty());
    assert_eq!(admit_processes(&next, &processes), [FIRST + 1]);
}

#[test]
fn sites_are_indexed_in_the_order_of_their_first_processes() {
    let mut nodes = create_chain().1.nodes;
    for (index, site) in [(0, "west"), (1, "east"), (3, "west")] {
        nodes[index].site = Some(site.into());
    }
    let stored = serde_json::to_string(&Topology::new(nodes)).unwrap();
    let topology: Topology = serde_json::from_str(&stored).unwrap();
    assert_eq!(topology.get_site_names(), ["west", "east", DEFAULT_SITE]);
    let sites = [0, 1, 2, 3].map(|id| topology.get_site(NodeId(id)).0);
    assert_eq!(sites, [0, 1, 2, 0]);
    assert_eq!(topology.find_site("east"), Some(SiteId(1)));
}

#[test]
fn topology_without_labels_has_one_site_and_stores_none() {
    let stored = serde_json::to_string(&create_chain().1).unwrap();
    assert!(!stored.contains("site"), "{stored}");
    let topology: Topology = serde_json::from_str(&stored).unwrap();
    assert_eq!(topology.get_site_names(), [DEFAULT_SITE]);
}

#[test]
fn joined_process_has_the_site_that_the_chain_stores() {
    let (genesis, file) = create_chain();
    let (mut membership, mut next) = (Membership::new(&genesis.config), genesis.config.clone());
    next.validators[0] = create_validator(7);
    let processes = [MemberProcess {
        site: Some("east".into()),
        ..create_process(7, 7)
    }];
    (membership.joined)
        .admit_processes(&MemberSet::default(), &genesis.config, &next, &processes)
        .unwrap();
    membership.joined = crate::decode(&crate::encode(&membership.joined)).unwrap();
    membership.next = Some((&next).into());
    let topology = file.apply_membership(&genesis, &membership);
    assert_eq!(topology.get_site_names(), [DEFAULT_SITE, "east"]);
    assert_eq!(topology.get_site(NodeId::FIRST_JOINED), SiteId(1));
}

#[test]
fn process_without_a_site_has_the_encoding_of_version_4() {
    for api_url in [None, Some("http://127.0.0.1:3".to_owned())] {
        let process = MemberProcess {
            api_url: api_url.clone(),
            ..create_process(7, 8)
        };
        let fields = (
            "process-8",
            [7_u8; 32],
            [8_u8; 32],
            "127.0.0.1:1",
            "127.0.0.1:2",
        );
        let bytes = crate::encode(&(fields, api_url));
        assert_eq!(crate::encode(&process), bytes);
        assert_eq!(crate::decode::<MemberProcess>(&bytes).unwrap(), process);
        assert!(crate::decode::<MemberProcess>(&crate::encode(&(fields, 4_u8))).is_err());
    }
}
