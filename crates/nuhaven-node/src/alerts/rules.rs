//! The subject, the attributes and the links of an alert, and the entries that it ends. See `docs/formats.md`.

use std::collections::BTreeSet;

use jiff::Timestamp;
use nuhaven_formats::cap::{Alert, AlertName, AlertSummary};
use nuhaven_formats::{Document, enclose_boxes};
use nuhaven_proto::engine::{Engine, Link, PublishError, PublishRequest, UpdateState};
use nuhaven_proto::message::{AttributeValues, Attributes, MAX_LINK_COUNT};

use super::own::{Order, OwnAlerts, OwnUpdate};

/// Of an identifier in a warning.
const MAX_QUOTED_SIZE: usize = 200;

/// The attributes that the client has stated, which no rule changes.
#[derive(Clone, Copy)]
pub struct StatedFields {
    pub subject: bool,
    pub priority: bool,
    pub bbox: bool,
}

pub struct Reference {
    pub name: AlertName,
    sent: Timestamp,
    identifier: Box<str>,
    /// To another member's copy.
    pub other_link: Option<Link>,
}

/// What the rules need of an alert with `derive=true`, besides the attributes that follow from it alone.
pub struct Derivation {
    pub alert: AlertSummary,
    /// Oldest first.
    pub references: Vec<Reference>,
    /// The request with what an earlier use of its key has derived. A release up to 0.9.0 hashed that into the digest.
    pub first_attempt: Option<PublishRequest>,
    /// Whether the index was complete when `first_attempt` was looked up.
    pub is_first_attempt_known: bool,
    stated: StatedFields,
    /// See [`Alert::derive_dated_subject`].
    dated_subject: Option<String>,
}

/// An own alert that has not failed.
#[derive(Clone, Copy)]
struct OwnCopy<'a> {
    values: AttributeValues<'a>,
    /// `None` if only this index still has it.
    link: Option<Link>,
    is_entry: bool,
}

pub struct Plan {
    pub request: PublishRequest,
    pub warnings: Vec<String>,
}

/// An entry that a revision ends without replacing it.
pub struct Cancellation {
    pub attributes: Attributes,
    pub link: Option<Link>,
}

/// Reads the index together with the states of the updates in the outbox.
pub struct View<'a, 'b> {
    pub own: &'a OwnAlerts,
    pub engine: &'b mut Engine,
}

impl<'a> View<'a, '_> {
    /// Returns `None` for an update that has failed or was deleted.
    pub fn find_link(&mut self, update: &OwnUpdate) -> Result<Option<Link>, PublishError> {
        if let Some((original, _)) = update.saved {
            return Ok(Some(Link { id: original.id, update: Some(original) }));
        }
        let id = update.outbox_id.to_id();
        let status = match self.engine.find_own_update(id) {
            Err(PublishError::HistoryUnknown) => None,
            result => result?,
        };
        let status = status.filter(|status| !matches!(status.state, UpdateState::Failed(_)));
        Ok(status.map(|status| Link { id, update: status.reference }))
    }

    /// Returns the first of `updates` that has not failed.
    fn find_first(
        &mut self,
        updates: impl Iterator<Item = (Order, &'a OwnUpdate)>,
    ) -> Result<Option<(Order, &'a OwnUpdate)>, PublishError> {
        for (order, update) in updates {
            if self.find_link(update)?.is_some() {
                return Ok(Some((order, update)));
            }
        }
        Ok(None)
    }

    /// Returns the alert that is the entry of `subject`. It may have expired, because this node's clock may be wrong.
    fn find_entry(&mut self, subject: &str) -> Result<Option<(Order, &'a AlertSummary)>, PublishError> {
        let latest = self.find_first(self.own.iter_by_subject(subject))?;
        let entry = latest.filter(|(_, update)| !update.attributes.decode().cancel);
        Ok(entry.and_then(|(order, update)| Some((order, update.alert.as_ref()?))))
    }

    /// Lists the selected alerts with `name` that are entries, or else the newest one.
    fn list_copies(
        &mut self,
        name: AlertName,
        is_selected: impl Fn(&AlertSummary) -> bool,
    ) -> Result<Vec<OwnCopy<'a>>, PublishError> {
        let (mut entries, mut newest) = (Vec::new(), None);
        for (order, update) in self.own.iter_by_name(name) {
            let values = update.attributes.decode();
            if !update.alert.as_ref().is_some_and(&is_selected) {
                continue;
            }
            let Some(link) = self.find_link(update)? else { continue };
            let entry = values.subject.map(|subject| self.find_entry(subject)).transpose()?.flatten();
            let is_entry = entry.is_some_and(|(entry_order, _)| entry_order == order);
            let is_held = is_entry || update.saved.is_none_or(|(_, position)| position > self.own.pruned_position);
            let copy = OwnCopy { values, link: is_held.then_some(link), is_entry };
            newest.get_or_insert(copy);
            entries.extend(is_entry.then_some(copy));
        }
        Ok(if entries.is_empty() { Vec::from_iter(newest) } else { entries })
    }

    /// Lists the own alerts that `revision` revises, oldest reference first. `is_selected` takes a reference's index.
    fn list_revised(
        &mut self,
        revision: &AlertSummary,
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<Vec<OwnCopy<'a>>, PublishError> {
        let mut copies = Vec::new();
        for (_, (name, sent)) in revision.iter_revised().enumerate().filter(|&(index, _)| is_selected(index)) {
            let max_sent = revision.resolve_reference(name, sent, self.own.find_first_use(name));
            copies.extend(self.list_copies(name, |other| other.sent <= max_sent && revision.can_end(other))?);
        }
        Ok(copies)
    }

    /// Lists the cancellations that must follow the accepted `revision`. `is_selected` takes a reference's index.
    pub fn list_cancellations(
        &mut self,
        revision: &AlertSummary,
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<Vec<Cancellation>, PublishError> {
        let entries = self.list_revised(revision, is_selected)?.into_iter().filter(|copy| copy.is_entry);
        let cancellations =
            entries.map(|OwnCopy { values: AttributeValues { subject, priority, bbox, .. }, link, .. }| {
                let values = AttributeValues { subject, cancel: true, priority, bbox, ..AttributeValues::default() };
                Cancellation { attributes: values.encode().expect("an entry has a valid subject"), link }
            });
        Ok(cancellations.collect())
    }

    /// Returns the indexes of the references of `revision` whose alerts are ended only by updates before `end` that can
    /// still fail or be deleted.
    pub fn list_unsaved_ends(&mut self, revision: &AlertSummary, end: Order) -> Result<BTreeSet<usize>, PublishError> {
        let (own, mut indexes) = (self.own, BTreeSet::new());
        for (index, &name) in revision.revised_names.iter().enumerate() {
            for (order, alert) in own.iter_by_name(name) {
                let subject = alert.attributes.decode().subject;
                let updates = subject.into_iter().flat_map(|subject| own.iter_by_subject(subject));
                let updates = Vec::from_iter(updates.filter(|&(other, _)| other < end));
                if updates.iter().any(|&(other, _)| other == order)
                    && self.find_first(updates.into_iter())?.is_some_and(|(latest, _)| latest > order)
                {
                    indexes.insert(index);
                }
            }
        }
        Ok(indexes)
    }
}

impl Derivation {
    pub fn new(alert: &Alert, stated: StatedFields) -> Self {
        let references = alert.references.iter().map(|id| Reference {
            name: id.compute_name(),
            sent: id.sent,
            identifier: id.identifier[..id.identifier.floor_char_boundary(MAX_QUOTED_SIZE)].into(),
            other_link: None,
        });
        let (references, dated_subject) = (references.collect(), alert.derive_dated_subject());
        Self {
            alert: alert.summarize(),
            references,
            first_attempt: None,
            is_first_attempt_known: false,
            stated,
            dated_subject,
        }
    }

    /// For an update that an earlier process has queued with `values`. Returns `None` if those cannot be tentative.
    ///
    /// The outbox does not say which attributes were stated, so one counts as derived if it follows from the alert.
    pub(super) fn from_queued(document: Document, values: AttributeValues<'_>) -> Option<Self> {
        let derived = document.derive_attributes();
        let Document::Alert(alert) = document else { return None };
        let stated = StatedFields {
            subject: values.subject != derived.subject.as_deref(),
            priority: values.priority != derived.priority,
            bbox: values.bbox != derived.bbox,
        };
        // Its links are final.
        let derivation = Self { references: Vec::new(), ..Self::new(&alert, stated) };
        (derivation.can_be_tentative() && derivation.needs_history()).then_some(derivation)
    }

    /// Returns whether the history decides only the attributes. For a revision it also decides links and cancellations.
    pub(super) fn can_be_tentative(&self) -> bool {
        self.alert.revised_names.is_empty()
    }

    /// Returns whether the result can depend on what an earlier process of this member has published.
    pub fn needs_history(&self) -> bool {
        !self.alert.revised_names.is_empty() || (self.dated_subject.is_some() && !self.stated.subject)
    }

    /// Completes `request`, which has the stated attributes and those that follow from the alert alone.
    pub(super) fn create_plan(&self, view: &mut View<'_, '_>, request: &PublishRequest) -> Result<Plan, PublishError> {
        let (mut values, mut warnings) = (request.attributes.decode(), Vec::new());
        let revised = view.list_revised(&self.alert, |_| true)?;
        let earlier_copies = view.list_copies(self.alert.name, |other| self.alert.is_same(other))?;
        let replaced = earlier_copies.iter().chain(&revised).find(|copy| copy.is_entry);

        let first_use = view.own.find_first_use(self.alert.name);
        let ends_this = |(_, revision): &(Order, &OwnUpdate)| {
            revision.alert.as_ref().filter(|revision| revision.can_end(&self.alert)).is_some_and(|revision| {
                revision.iter_revised().any(|(name, sent)| {
                    name == self.alert.name && self.alert.sent <= revision.resolve_reference(name, sent, first_use)
                })
            })
        };
        let mut is_superseded = view.find_first(view.own.iter_revisions(self.alert.name).filter(ends_this))?.is_some();
        if let Some(own_subject) = values.subject.filter(|_| !self.stated.subject) {
            values.subject = match (replaced, view.find_entry(own_subject)?) {
                (Some(replaced), _) => replaced.values.subject,
                (None, None) => Some(own_subject),
                (None, Some((_, entry))) if entry.name == self.alert.name && entry.sent <= self.alert.sent => {
                    Some(own_subject)
                }
                // A revision has taken over the subject, although the log may have pruned the reference.
                (None, Some((_, entry))) => {
                    is_superseded |= self.alert.sent <= entry.sent;
                    self.dated_subject.as_deref()
                }
            };
        }
        if values.cancel && replaced.is_none() && !self.stated.subject {
            warnings.push(
                "this cancellation ends nothing, because none of its <references> is a current alert of this member \
                 with the same <status>; it must reference the latest revision, and be published by the same member"
                    .to_owned(),
            );
        } else if is_superseded && !values.cancel && self.stated.subject {
            warnings.push("this member has already published a revision that supersedes this alert".to_owned());
        } else if is_superseded && !values.cancel && values.subject.take().is_some() {
            warnings.push(
                "this member has already published a revision that supersedes this alert, so it gets no subject and \
                 stays out of the current state"
                    .to_owned(),
            );
        }
        self.inherit_filters(&mut values, earlier_copies.iter().filter(|copy| copy.is_entry).chain(&revised));

        let attributes = values.encode().expect("every subject is valid, and a cancellation has one");
        let mut request = PublishRequest { attributes, ..request.clone() };
        warnings.extend(self.add_links(view, &revised, &mut request.links)?);
        Ok(Plan { request, warnings })
    }

    /// Makes `values` match every priority and area filter that one of `copies` matches.
    fn inherit_filters<'a>(&self, values: &mut AttributeValues<'_>, copies: impl Iterator<Item = &'a OwnCopy<'a>>) {
        let (priorities, mut boxes): (Vec<_>, Vec<_>) =
            copies.map(|copy| (copy.values.priority, copy.values.bbox)).unzip();
        if !self.stated.priority {
            values.priority = priorities.into_iter().fold(values.priority, Ord::max);
        }
        if !self.stated.bbox && !boxes.is_empty() {
            // An alert without an area applies everywhere, but a cancellation only where the ended ones do.
            boxes.extend(Some(values.bbox).filter(|bbox| bbox.is_some() || !values.cancel));
            values.bbox = Option::<Vec<_>>::from_iter(boxes).and_then(|boxes| enclose_boxes(&boxes));
        }
    }

    /// Cites the referenced alerts, newest first, and returns a warning if one is unknown.
    ///
    /// The ended entries come first if not all fit: a revision must fail if an update that it depends on is deleted.
    fn add_links(
        &self,
        view: &mut View<'_, '_>,
        revised: &[OwnCopy<'_>],
        links: &mut Vec<Link>,
    ) -> Result<Option<String>, PublishError> {
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for Reference { name, sent, identifier, other_link } in self.references.iter().rev() {
            let max_sent = self.alert.resolve_reference(*name, *sent, view.own.find_first_use(*name));
            let is_cited = |other: &AlertSummary| other.sent <= max_sent && !self.alert.is_same(other);
            let own_copy = view.list_copies(*name, is_cited)?.first().copied();
            found.extend(own_copy.map_or(*other_link, |copy| copy.link));
            missing.extend((own_copy.is_none() && other_link.is_none()).then_some(identifier));
        }
        let has_capacity = links.len() + found.len() <= MAX_LINK_COUNT;
        let entries = revised.iter().rev().filter(|copy| copy.is_entry && !has_capacity);
        for link in entries.filter_map(|copy| copy.link).chain(found) {
            let is_same = |other: &Link| other.id == link.id || (link.update.is_some() && other.update == link.update);
            if links.len() < MAX_LINK_COUNT && !links.iter().any(is_same) {
                links.push(link);
            }
        }
        Ok(missing.first().map(|newest| {
            let (missing_count, count) = (missing.len(), self.references.len());
            format!("{missing_count} of {count} <references>, such as {newest:?}, are not found at this node, and have no link")
        }))
    }
}
