use tallyguard_protocol::activation::{self, Activation, NotFollowed};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::founding::MAX_PREDECESSORS;
use tallyguard_protocol::frame::{Session, SessionRoot};
use tallyguard_protocol::handshake::{HandshakeError, Initiator, Responder, fits_in_a_hello};
use tallyguard_protocol::keys::{CellSecret, LaunchKey};
use tallyguard_protocol::manifest::Manifest;
use tallyguard_protocol::record::Command;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::testbed::{PaperCell, Testbed};
use tallyguard_protocol::token::Credentials;

struct Scene {
    bed: Testbed,
    cell: PaperCell,
    program: Credentials,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let bed = Testbed::new(seed);
        let cell = bed.paper_cell();
        Self { program: bed.launch_program(&cell.charter, "keys"), bed, cell }
    }

    /// Greets in this cell's name, whoever `node` is.
    fn responder(&self, node: &Credentials, secret: &CellSecret) -> Responder {
        Responder::new(node, self.cell.charter.certificate.unverified().clone(), secret)
    }

    fn true_responder(&self) -> Responder {
        self.responder(&self.cell.nodes[0], &self.cell.secret)
    }

    fn initiator(&self, program: &Credentials) -> Initiator {
        Initiator::new(program, self.cell.charter.reference()).unwrap()
    }

    fn shake(
        &self,
        program: &Credentials,
        responder: &Responder,
    ) -> Result<Session, HandshakeError> {
        let mut initiator = self.initiator(program);
        let (welcome, _) = responder.answer(initiator.hello())?;
        initiator.finish(&welcome)
    }

    /// Someone who has copied a token, but not its launch key.
    fn borrower_of(&self, victim: &Credentials) -> Credentials {
        Credentials {
            token: victim.token.clone(),
            launch_key: LaunchKey::new(self.bed.secret()),
            sealing_key: self.bed.secret(),
        }
    }
}

#[test]
fn a_session_from_one_node_works_at_every_node() {
    let scene = Scene::new(1);
    let session = scene.shake(&scene.program, &scene.true_responder()).unwrap();
    let mut frame = Vec::new();
    session.seal_request(1, Command::Head, &mut frame);
    let (request, _) = SessionRoot::new(&scene.cell.secret).open_request(&frame).unwrap();
    assert_eq!(request.caller.sender.owner, scene.program.identity().key.owner_id());
    assert!(request.caller.sender.native);
}

#[test]
fn a_program_rejects_another_cell() {
    let scene = Scene::new(1);
    let other = scene.bed.paper_cell();
    let certificate = other.charter.certificate.unverified().clone();
    let outcome =
        scene.shake(&scene.program, &Responder::new(&other.nodes[0], certificate, &other.secret));
    let (pinned, found) = (scene.cell.charter.id(), other.charter.id());
    assert_eq!(outcome.err(), Some(HandshakeError::WrongCell { pinned, found }));
}

#[test]
fn a_later_identitys_session_is_released_only_by_the_owners_activation_of_it() {
    let scene = Scene::new(1);
    let (pinned, secret) = (scene.cell.charter.id(), CellSecret::new(scene.bed.secret()));
    let old_certificate = scene.cell.charter.certificate.unverified().clone();
    let certificate =
        CellCertificate { key: secret.signing().public(), generation: 2, ..old_certificate };
    let (found, responder) =
        (certificate.id(), Responder::new(&scene.cell.nodes[0], certificate, &secret));
    let genuine = Activation {
        cell: found,
        generation: 2,
        predecessors: vec![pinned],
        manifests_follow: true,
    };
    let shown = |signed: Option<_>| {
        let mut initiator = scene.initiator(&scene.program);
        let (welcome, _) = responder.answer(initiator.hello()).unwrap();
        assert_eq!(initiator.finish(&welcome).err(), Some(HandshakeError::NeedsActivation));
        assert_eq!(initiator.hello(), activation::QUERY);
        initiator.finish(&activation::encode_answer(signed.as_ref())).err()
    };
    let by_operator = |activation| shown(Some(scene.bed.signer.sign(activation)));
    let not_followed = |why| Some(HandshakeError::NotFollowed { pinned, found, why });

    assert_eq!(by_operator(genuine.clone()), None);
    assert_eq!(shown(None), Some(HandshakeError::Unreadable));
    let by_stranger = Testbed::new(2).signer.sign(genuine.clone());
    assert_eq!(shown(Some(by_stranger)), Some(HandshakeError::Unreadable));
    let by_older_key = scene.bed.signer(0).sign(genuine.clone());
    assert_eq!(shown(Some(by_older_key)), not_followed(NotFollowed::OlderKey));
    let of_another = Activation { cell: pinned, ..genuine.clone() };
    assert_eq!(by_operator(of_another), Some(HandshakeError::OtherActivated));
    let unrelated = Activation { predecessors: Vec::new(), ..genuine.clone() };
    assert_eq!(by_operator(unrelated), not_followed(NotFollowed::NotASuccessor));

    let longest = Activation { predecessors: vec![pinned; MAX_PREDECESSORS], ..genuine };
    let answer = activation::encode_answer(Some(&scene.bed.signer.sign(longest)));
    let room_for_more_roots = 1024;
    assert!(answer.len() + room_for_more_roots < tallyguard_protocol::handshake::MAX_HANDSHAKE);
}

#[test]
fn a_program_rejects_every_impostor_that_shows_the_right_certificate() {
    let scene = Scene::new(1);
    let (node, secret) = (&scene.cell.nodes[0], &scene.cell.secret);
    let never_admitted = CellSecret::new(scene.bed.secret());
    let impostors = [
        (scene.responder(node, &never_admitted), Untrusted::Signature("node's endorsement")),
        (scene.responder(&scene.borrower_of(node), secret), Untrusted::BorrowedToken),
        (scene.responder(&scene.program, secret), Untrusted::Role("a node")),
        (scene.responder(&scene.bed.paper_cell().nodes[0], secret), Untrusted::OtherCell("node")),
        (scene.responder(&Scene::new(2).cell.nodes[0], secret), Untrusted::OtherCell("node")),
    ];
    for (impostor, reason) in impostors {
        assert_eq!(scene.shake(&scene.program, &impostor).err(), Some(reason.into()));
    }
}

#[test]
fn a_node_gives_no_session_to_a_borrower_a_stranger_or_a_node() {
    let scene = Scene::new(1);
    let callers = [
        (&scene.borrower_of(&scene.program), Untrusted::BorrowedToken),
        (&Scene::new(2).program, Untrusted::ForeignAuthority),
        (&scene.cell.nodes[1], Untrusted::Role("a program")),
    ];
    for (caller, reason) in callers {
        let mut initiator = scene.initiator(caller);
        let (welcome, admitted) = scene.true_responder().answer(initiator.hello()).unwrap();
        assert_eq!(admitted, Err(reason));
        assert!(initiator.finish(&welcome).is_err());
    }
}

#[test]
fn a_damaged_or_replayed_welcome_does_not_spoil_the_true_one() {
    let scene = Scene::new(1);
    let responder = scene.true_responder();
    let (earlier, _) = responder.answer(scene.initiator(&scene.program).hello()).unwrap();
    let mut initiator = scene.initiator(&scene.program);
    let (welcome, _) = responder.answer(initiator.hello()).unwrap();
    assert_eq!(initiator.finish(&earlier).err(), Some(HandshakeError::Unreadable));
    for at in 0..welcome.len() {
        let mut damaged = welcome.clone();
        damaged[at] ^= 1;
        assert_eq!(initiator.finish(&damaged).err(), Some(HandshakeError::Unreadable), "at {at}");
        assert_eq!(initiator.finish(&welcome[..at]).err(), Some(HandshakeError::Unreadable));
    }
    assert!(initiator.finish(&welcome).is_ok());
}

#[test]
fn a_damaged_hello_never_reads_as_a_refusal() {
    let scene = Scene::new(1);
    let responder = scene.true_responder();
    let mut initiator = scene.initiator(&scene.program);
    for at in 0..initiator.hello().len() {
        let mut damaged = initiator.hello().to_vec();
        damaged[at] ^= 1;
        if let Ok((welcome, _)) = responder.answer(&damaged) {
            assert_eq!(initiator.finish(&welcome).err(), Some(HandshakeError::Unreadable));
        }
    }
    let (welcome, _) = responder.answer(initiator.hello()).unwrap();
    assert!(initiator.finish(&welcome).is_ok());
}

#[test]
fn exactly_the_manifests_that_fit_in_a_hello_get_a_session() {
    let bed = Testbed::with_nonce(1, 1);
    let cell = bed.paper_cell();
    let (origin, pin) = (cell.charter.body.rules.origin(), cell.charter.reference());
    let padded = |bytes| {
        let manifest = Testbed::program_manifest(origin.clone(), pin, "a");
        bed.signer.sign(Manifest { args: vec!["x".repeat(bytes)], ..manifest })
    };
    let too_large = Vec::from_iter(0..9000).partition_point(|&it| fits_in_a_hello(padded(it)));
    let date = std::time::SystemTime::now().into();
    let hello = |bytes| Initiator::dated(&bed.launch_unchecked(0, padded(bytes)), pin, date);
    assert!(too_large > 6000 && hello(too_large).is_err());
    let certificate = cell.charter.certificate.unverified().clone();
    let node = Responder::new(&cell.nodes[0], certificate, &cell.secret);
    assert!(node.answer(hello(too_large - 1).unwrap().hello()).unwrap().1.is_ok());
}

#[test]
fn a_session_bars_a_tagged_name_only_until_the_cells_state_does() {
    let scene = Scene::new(1);
    let program = scene.bed.launch_program(&scene.cell.charter, "keys@0123456789abcdef");
    let responder = scene.true_responder();
    let may_create = || scene.shake(&program, &responder).unwrap().caller().sender.native;
    assert!(!may_create());
    responder.note_cell_awaits_entries();
    assert!(may_create());
}
