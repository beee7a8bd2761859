"""The edits of the sources that break each safety rule."""

import re

STREAM = "replication/primary_stream.cpp"
PERMIT = "replication/reply_permit.cpp"
PUBLICATION = "replication/publication_rule.cpp"
RELAY = "replication/client_relay.cpp"
ROUTE = "client/route_monitor.cpp"
HEARTBEATS = "failover/heartbeat_tracker.cpp"
CONTROLLER = "failover/role_controller.cpp"
RESOURCES = "failover/replica_resources.cpp"
POLICY = "failover/role_policy.cpp"
VOTER = "failover/local_voter.cpp"
MAINTAINER = "failover/record_maintainer.cpp"
SEARCH = "failover/candidate_search.cpp"
RECOVERY = "failover/recovery.cpp"
RECOVERY_STEPS = "failover/role_controller_recovery.cpp"
WORKER = "engine/session_worker.cpp"
SERVER = "engine/session_server.cpp"
ENDPOINT = "engine/worker_endpoint.cpp"
APPLIER = "engine/session_applier.cpp"
ROUND = "engine/image_round.cpp"
LINK = "txn/worker_link.cpp"
HANDLE = "txn/transaction_handle.cpp"
LISTS = "txn/write_list_applier.cpp"
WRITER = "txn/row_writer.cpp"
COMMITS = "request/commit_coordinator.cpp"

# For each rule: (file, text, replacement). Whitespace in the text matches any whitespace.
MUTATIONS = {
    "replies wait for the standby": [(PERMIT, "mirror_progress.received_lsn", "Lsn{~0ULL}")],
    "replies are held during an admission": [
        (STREAM, "permit = mirror_ ?", "permit = are_commits_enabled() ?")
    ],
    "a permit without a mirror ends at the open frame": [
        (PERMIT, "= open_frame_lsn", "= get_successor(open_frame_lsn)")
    ],
    "publication waits for the standby's sync": [
        (PUBLICATION, "std::min(received_marker_, mirror_durable_lsn_)", "received_marker_")
    ],
    "the flush marker follows the sync": [
        (STREAM, ".flushed_lsn = log_.get_durable_entry_lsn()", ".flushed_lsn = log_.get_end_lsn()")
    ],
    "publication waits until the standby has the marker": [
        (PUBLICATION, "std::min(received_marker_,", "std::min(sent_marker_,")
    ],
    "a takeover publishes up to the marker": [
        (CONTROLLER, "data.get_log().get_flush_marker()", "Lsn{}")
    ],
    "nothing is published during an eviction": [
        (PUBLICATION, "if (!are_commits_enabled_) return Lsn{};", ""),
    ],
    "an epoch start voids pending commits": [
        ("txn/version_store.cpp", "table_.void_pending_commits();", "apply_publication(lsn);")
    ],
    "no commit record without a standby": [
        (COMMITS, "is_enabled_ = is_enabled;", "is_enabled_ |= is_enabled;")
    ],
    "a pending commit record is never refused": [
        (
            COMMITS,
            "signal.wait_for_notification();",
            "if (!signal.wait_until_deadline(own_deadline)) "
            "throw SqlException(make_standby_timeout_error(standby_wait_timeout_));",
        )
    ],
    "a commit is refused after 5 s": [
        (COMMITS, "start_time + standby_wait_timeout_", "start_time + 2 * standby_wait_timeout_")
    ],
    "the standby stops acknowledging before it takes over": [
        (RESOURCES, "prepare_promotion() { stop_following();", "prepare_promotion() {"),
        (RESOURCES, "if (!primary_) primary_ =", "receiver_.reset(); if (!primary_) primary_ ="),
    ],
    "the WAL is synced before a proposal": [
        ("replication/local_log.cpp", "!= position) wal_->sync_entries();", "!= position) {}")
    ],
    "a timeout decides no proposal": [
        (
            CONTROLLER,
            "(next, current); });",
            "(next, current); }, context_.loop.get_time() + Duration(50000));",
        ),
        (
            CONTROLLER,
            "member, barrier))) return;",
            "member, barrier))) return resources_.get_primary()->cancel_admission();",
        ),
    ],
    "members are named by incarnation": [
        (
            POLICY,
            "configuration.get_mirror() == self.member",
            "configuration.get_mirror() && "
            "configuration.get_mirror()->node_name == self.member.node_name",
        )
    ],
    "an admission waits for its barrier": [
        (STREAM, "mirror_->progress.durable_lsn) >= barrier.lsn", "barrier.lsn) >= Lsn{}")
    ],
    "an admission needs the volatile state": [
        (STREAM, "feed->is_live() && has_state &&", "(has_state || feed->is_live()) &&")
    ],
    "a candidate has every frame on which a reply depends": [
        (SEARCH, "progress.applied_lsn >= required_lsn", "required_lsn >= Lsn{}")
    ],
    "a candidate has applied its frames": [
        (SEARCH, "progress.applied_lsn >=", "progress.received_lsn >=")
    ],
    "a candidate needs the volatile state": [
        (SEARCH, "feed->is_live() && progress.has_volatile_state &&", ""),
        (POLICY, "return spare.has_volatile_state &&", "return"),
        (POLICY, "configuration.candidate && !self.has_volatile_state", "false"),
    ],
    "a candidate that has lost the volatile state gives up": [
        (POLICY, "configuration.candidate && !self.has_volatile_state", "false")
    ],
    "the partner's acknowledgements do not count during a search": [
        (SEARCH, "set_mirror_frozen(true)", "set_mirror_frozen(false)")
    ],
    "the record of a candidate settles the commits": [
        (CONTROLLER, "if (configuration_.candidate) published_lsn =", "if (false) published_lsn =")
    ],
    "a member waits for a candidate": [
        (POLICY, "if (!has_possible_candidate(observation)) return true;", "return true;")
    ],
    "a handover waits for a candidate": [(POLICY, "if (search.has_candidate ||", "if (true ||")],
    "an echo needs large packets": [
        ("failover/peer_monitor.cpp", "message.padding.resize(kEchoPaddingSize);", "")
    ],
    "a primary that cannot write a change asks for a takeover": [
        (POLICY, "primary->requests_takeover", "false")
    ],
    "a restarted primary waits for its candidate": [
        (
            RECOVERY,
            "is_awaiting_candidate(observation, *configuration.candidate, timeouts)",
            "false",
        )
    ],
    "a node that loses a second partner waits longer": [
        (POLICY, "(loss.is_repeated &&", "(false &&")
    ],
    "the member with the worse link waits longer": [
        (POLICY, "loss.link_rating == LinkRating::kWorse ||", "")
    ],
    "the member with the worse link is the last to continue alone": [
        (POLICY, "if (may_have_lossy_link &&", "if (false &&")
    ],
    "a spare leaves a source that does not hear it": [
        (RECOVERY, "std::max(health.silence, health.reported_silence)", "health.silence")
    ],
    "a primary that loses a client sends large packets to its peers": [
        ("failover/replica.cpp", "if (!is_connected) probe_with_large_packets();", "")
    ],
    "a member with fewer clients gives way": [(POLICY, "if (has_fewer_clients)", "if (false)")],
    "a client that hears nothing does not count": [
        ("replication/client_server.cpp", "has_reported_silence = true", "has_reported_silence = 0")
    ],
    "without a spare, the primary wins a tie": [(POLICY, "loss.is_primary_preferred ||", "")],
    "a requested switchover checks the quorum twice": [
        ("failover/role_controller_handover.cpp", "switchover_.is_requested()", "false")
    ],
    "datagrams shorten the detection": [
        ("failover/peer_health.cpp", "health.has_missed_heartbeats ||", "")
    ],
    "jitter lengthens the detection": [(HEARTBEATS, "kGapFactor = 3", "kGapFactor = 0")],
    "the short timeout needs a spare that answers": [
        (HEARTBEATS, "|| spare->second.time_since_heartbeat > max_working_time", "")
    ],
    "a spare waits for a copy slot": [(RECOVERY_STEPS, "if (!slot &&", "if (false &&")],
    "a pair without a standby waits for no copy slot": [
        (RECOVERY_STEPS, "!slot && configuration_.standby", "!slot")
    ],
    "an overloaded primary refuses only new transactions": [
        (WORKER, "!is_inherited && session.transaction->block_state == BlockState::kIdle", "true")
    ],
    "a new gateway process claims the idle sessions": [(WORKER, "|| is_claim))", "))")],
    "a new gateway process completes the last socket calls": [
        ("gateway/connection_journal.cpp", "journal.complete_calls(thread);", "{}")
    ],
    "any node relays": [(RELAY, "if (primary_name_.empty() ||", "if (true ||")],
    "a relay follows the record": [(RELAY, "node_name; primary_trunk_.reset();", "node_name;")],
    "a client asks for a receipt": [
        (ROUTE, "else if (owner_.has_unanswered_messages())", "else if (false)")
    ],
    "a receipt may wait behind a transfer": [(ROUTE, "&& extend_probe_for_transfer()", "&& false")],
    "a direct connection proves itself before it replaces a tunnel": [
        ("client/node_link.cpp", "if (!router_.is_relayed()) return", "return")
    ],
    "recovery needs the start position": [
        (RECOVERY, "!longer_log.contains_position(configuration.start_position)", "false"),
        (RECOVERY, "(log.contains_position(configuration.start_position)", "(true"),
    ],
    "the only member acts on no record older than its log": [
        ("failover/witnessed_commits.cpp", "log.end_position.epoch > record.epoch", "false")
    ],
    "a member serves only with every witnessed commit": [
        (RECOVERY, "!has_role || self.missing_commits.empty()", "has_role || true")
    ],
    "a recovery needs proof that a member has ended": [
        (RECOVERY, "member.resources == ExclusiveResources{}", "true")
    ],
    "recovery catches up from a spare": [
        (RECOVERY, "peer.log.end_position > end_position", "peer.log.end_position < Position{}")
    ],
    "recovery respects a start position that has advanced": [
        (CONTROLLER, "next.start_position < current.start_position", "false")
    ],
    "recovery first equalizes both logs": [
        (RECOVERY, "if (is_behind) return select_catch_up(observation, *peer);", ""),
        (
            RECOVERY,
            "is_proposer && peer->log.end_position == log.end_position && "
            "peer->log.durable_lsn >= log.end_position.lsn",
            "is_proposer && log.contains_position(configuration.start_position)",
        ),
    ],
    "recovery compares epochs before LSNs": [
        (
            RECOVERY,
            "log.end_position < peer->log.end_position",
            "log.end_position.lsn < peer->log.end_position.lsn",
        )
    ],
    "a node follows no older epoch": [
        (
            RECOVERY,
            "primary->log.end_position.epoch < observation.self.log.end_position.epoch",
            "false",
        )
    ],
    "a returning node truncates its log where it diverges": [
        (RECOVERY_STEPS, "follow.common_lsn < end_position.lsn", "follow.common_lsn < Lsn{}")
    ],
    "a checkpoint covers only stable positions": [
        (
            "replication/checkpoint_scheduler.cpp",
            "return stable_lsn_ >= captured_lsn_;",
            "return true;",
        )
    ],
    "replies need a recent acknowledgement": [(PERMIT, "std::min(", "1'000'000 * std::min(")],
    "replies end before the earliest takeover": [
        (PERMIT, "mirror_progress.takeover_delay", "failure_timeout")
    ],
    "a slow stream lengthens the takeover delay": [
        ("replication/follower_feed.cpp", "now + timeouts.slow_stream_memory", "now")
    ],
    "clients drop replies of superseded epochs": [
        ("client/primary_router.cpp", "= stamped->epoch >= highest_epoch_", "= true")
    ],
    "a repeated request does not run again": [
        (WORKER, "if (is_next) {", "if (is_next || !is_busy) {")
    ],
    "an unknown number is rejected": [(WORKER, "== get_successor(last_number)", "!= last_number")],
    "an unfinished statement is undone": [
        (
            "session/statement_attempt.cpp",
            "reserve_writes(session_.id, first_write_id)",
            "reserve_writes(session_.id, WriteId{~0ULL})",
        )
    ],
    "a repeated statement keeps its time": [
        (
            "request/request_runner.cpp",
            "RequestRunner::inherit_request() {",
            "RequestRunner::inherit_request() { "
            "session_.progress.edit().arrival_time = loop_.get_wall_time();",
        )
    ],
    "a role change first checks that a quorum answers": [
        (CONTROLLER, "!register_.check_quorum(max_age)", "false")
    ],
    "a follower decides an abandoned proposal": [
        (MAINTAINER, "register_.is_proposed_as_member()", "false")
    ],
    "a voter answers only with a synced state": [
        (VOTER, "synced = store_.get_synced();", "synced = store_.get_current();")
    ],
    "a voter keeps a commit that a later history lacks": [
        (VOTER, "log.lacks_position(last_commit)", "false")
    ],
    "a voter rejects a clone": [(VOTER, "if (voter == nullptr ||", "if (true ||")],
    "the primary names the new id of a rebooted voter": [
        (MAINTAINER, "register_.has_discontinuous_voter()", "false")
    ],
    "a reboot renews the continuity id": [
        ("failover/voter_store.cpp", "random.generate_value<std::uint64_t>() | 1", "1")
    ],
    "a confirmation lapses": [
        ("failover/pair_register.cpp", "rule_ = QuorumRule::kStandard;", ";")
    ],
    "a commit is in continuity memory before its reply": [
        (STREAM, "context_.on_commit_published(position);", "")
    ],
    "the first commit after a gap waits for a third disk": [
        (STREAM, "request == WitnessRequest::kAllVoters", "false")
    ],
    "a busy pair keeps a third disk current": [
        ("replication/witness_rule.h", "now - request_time_ <", "now - publication_time_ <")
    ],
    "an eviction publishes the announced commits": [
        (
            STREAM,
            "disable_commits() { if (witness_timer_.is_pending())",
            "disable_commits() { witness_timer_.cancel(); if (false)",
        )
    ],
    "a rebooted only member waits for its former standby": [
        (
            RECOVERY,
            "if (observation.is_recovery_confirmed)",
            "if (observation.is_recovery_confirmed || !record.has_spare())",
        )
    ],
    "rebooted members wait for a fenced node": [
        (RECOVERY, "|| record.forced_epoch != Epoch{};", ";")
    ],
    "a recovery skips epochs": [
        (CONTROLLER, "next.epoch = choose_unused_epoch(", "choose_unused_epoch(")
    ],
    "a commit record in a bypassed epoch is a witness": [
        ("replication/local_log.cpp", "description.last_commit_lsn = entry.position.lsn;", "")
    ],
    "a repair voids the epochs that it bypasses": [
        (CONTROLLER, "next.voided_epoch = configuration_.epoch;", "")
    ],
    "a data directory proves nothing at another address": [
        (RECOVERY, "member.resources.address_id == 0", "true")
    ],
    "a handover offer is valid only in its epoch": [
        (POLICY, "&& primary->handover->epoch == configuration.epoch", "")
    ],
    "an abandoned handover keeps the published commits": [
        (
            "failover/role_controller_handover.cpp",
            "published_lsn = resources_.get_data()->get_state()->get_published_lsn();",
            "published_lsn = Lsn{};",
        )
    ],
    "a primary that hands over drops its unfinished steps": [(WORKER, "if (image.empty())", "")],
    "a stalled data file replaces its member": [
        (
            "replication/monitored_disk.cpp",
            "if (oldest_start_time == TimePoint::max())",
            "if (true)",
        )
    ],
    "locks are mirrored": [
        (
            "engine/session_mirror.cpp",
            "sessions_.find_by_id(lock_record.session_id) != nullptr",
            "false",
        )
    ],
    "a waiter keeps its position": [
        (
            "request/request_runner.cpp",
            "RequestRunner::inherit_request() {",
            "RequestRunner::inherit_request() { "
            "session_.handle->get_link().get_manager().locks.cancel_wait(session_.id);",
        )
    ],
    "cursor positions are mirrored": [
        ("session/session_state.h", "visit(state.portal_positions),", "")
    ],
    "omitted rows are regenerated": [(WORKER, "if (!session.reply.lacks_rows())", "if (true)")],
    "a joining follower gets every dictionary entry": [
        ("engine/session_encoder.h", "dictionary_.forget_sent_entries();", "")
    ],
    "timeouts continue across a takeover": [
        (APPLIER, "- content.elapsed_time", "+ std::chrono::hours(1)")
    ],
    "a commit's outcome outlives its session": [
        ("engine/ended_sessions.cpp", "reply.payload = std::move(outcome->reply);", "{}")
    ],
    "threads 1: batches arrive in order": [
        (
            "common/message_queue.cpp",
            "std::back_inserter(inbox_->messages)",
            "std::inserter(inbox_->messages, inbox_->messages.begin())",
        )
    ],
    "threads 2: a call travels with its session's state": [
        (
            WORKER,
            "encoder_.append_marked_changes(); const std::optional",
            "if (!link_.has_thread() || !outgoing_messages_.empty()) "
            "encoder_.append_marked_changes(); const std::optional",
        ),
        (WORKER, "finish_batch(); //", "encoder_.append_marked_changes(); finish_batch(); //"),
    ],
    "threads 3: an effect shares a batch with its session record": [
        (
            LINK,
            "post_to_write_thread(std::move(effect));",
            "const auto shared = std::make_shared<std::optional<Message>>(std::move(effect));"
            "const auto run = [shared] { if (*shared) (*std::exchange(*shared, std::nullopt))(); };"
            "auto timer = std::make_unique<Timer>(manager_.scheduler.get_loop(), run);"
            "timer->start_soon();"
            "post_to_write_thread([run, timer = std::move(timer)] { run(); });",
        )
    ],
    "threads 4: write-id boundaries come from the last call": [
        (
            HANDLE,
            "summary_ = call.summary;",
            "call.summary.next_write_id = summary_.next_write_id; summary_ = call.summary;",
        )
    ],
    "threads 5: a worker's snapshots stop the purge": [
        (LINK, "SnapshotHorizon{oldest_sequence,", "SnapshotHorizon{view_.published_sequence,")
    ],
    "threads 5: the purge waits for the pins of inherited sessions": [
        (SERVER, "purge_blocker_(transactions_.versions.restore_snapshot(CommitSequence{})),", "")
    ],
    "threads 6: a reply waits for the frame of its session record": [
        (WORKER, "is_implied_by_commit ?", "link_.has_thread() ?")
    ],
    "threads 7: only the write thread releases a reply": [
        (
            WORKER,
            "link_.request_batch(); } // An",
            "outgoing_messages_.back()(); outgoing_messages_.pop_back();"
            "link_.request_batch(); } // An",
        )
    ],
    "threads 8: a session has one owner": [
        (
            SERVER,
            "route->session_id, [session",
            "SessionId{static_cast<std::uint32_t>(client_id)}, [session",
        )
    ],
    "threads 9: the write thread decides whether a cancel ends a commit": [
        (HANDLE, "if (call.failure)", "interrupts_.throw_if_raised(); if (call.failure)")
    ],
    "threads 10: a lock image follows its session's image": [
        (ROUND, "append_lock_image(session_id);", "(void)session_id;"),
        (ROUND, "last_queued_id_ = *id;", "last_queued_id_ = *id; append_lock_image(*id);"),
    ],
    "threads 10: dictionary indexes are per worker": [
        ("session/stream_dictionary.cpp", "worker_index_ * kMaxEntryCount +", "")
    ],
    "threads 11: a switchover drains the queues": [
        (SERVER, "worker.get_link().run_remaining_messages();", ";")
    ],
    "threads 11: a stuck worker silences its node": [
        ("node/node.cpp", "worker.wait_if_stuck();", ";")
    ],
    "threads 12: every batch carries the latest publication": [
        (
            LINK,
            "if (has_thread()) { WriteThreadView view",
            "if (has_thread() && !horizon_timer_.is_pending()) { WriteThreadView view",
        )
    ],
    "a direct request sees the latest publication": [(WORKER, "link_.refresh_view();", "")],
    "a worker's replies wait for the frame of their batch": [
        (WORKER, "hold_reply(number, writer.get_lsn())", "hold_reply(number, Lsn{})"),
        (WORKER, "writer.get_lsn() <= permit.max_lsn", "true"),
    ],
    "only the reply to a commit needs no further permit": [
        (WORKER, "is_implied_by_commit && !session.handle", "!session.handle")
    ],
    "a worker checks the expiry of its permit": [
        (ENDPOINT, "loop_.get_time() >= permit.expiry_time", "false")
    ],
    "a worker names the last commit before a reply": [
        (ENDPOINT, "client.sent_position < permit.last_commit.position", "false")
    ],
    "a worker connection starts with the client's last commit": [
        ("replication/client_server.cpp", "!check_commit_notice(hello.last_commit)", "false")
    ],
    "a repeated request is answered on the main connection": [
        (
            WORKER,
            "request.sequence_number != get_successor(entry->second->reply.get_sequence_number())",
            "false",
        )
    ],
    "a silent worker connection has failed": [
        ("client/worker_router.cpp", "fail_connection(*worker);", "")
    ],
    "a follower applies queued changes before it takes over": [
        ("engine/engine.cpp", ": mirror_.drain_changes();", ": void();")
    ],
    "threads 13: only forgotten write sets are settled": [
        (LINK, "versions.get_table().get_oldest_write_id()", "versions.get_next_write_id()")
    ],
    "threads 13: a reader latches its leaf": [
        (
            "storage/tree_search.cpp",
            "const std::shared_lock lock(pool_.get_frame(frame).leaf_latch);",
            "",
        )
    ],
    "threads 13: a reader keeps its frames from being freed": [
        ("storage/tree_reader.cpp", "const std::shared_lock lock(latch_); Result", "Result")
    ],
    "threads 14: a catalog with writers has no version": [
        (
            LINK,
            "versions.get_table().get_stable_catalog_version()",
            "versions.get_table().get_stable_catalog_version().value_or(0)",
        )
    ],
    "a transaction's lock precedes its waiter": [
        ("txn/lock_client_writers.cpp", "create_transaction_lock(write_set);", "")
    ],
    "a report's reads are validated before it writes": [
        ("txn/snapshot_reader.cpp", "if (entry.is_newer_than_snapshot) return true;", "")
    ],
    "a marked writer catches up before it commits": [
        ("request/request_steps.cpp", "sql::catch_up_before_commit(scope.get_context());", "")
    ],
    "lists: a list waits for holders": [
        (LISTS, "!locks.is_contended(header_.session_id, request)", "true")
    ],
    "lists: a list overtakes no waiter": [
        (
            LISTS,
            "!locks.is_contended(header_.session_id, request)",
            "!locks.get_state().find_conflicting_holders({}, request, [](auto) { return true; })",
        )
    ],
    "lists: a write waits for locks": [(WRITER, "!write.is_locked &&", "false &&")],
    "lists: a duplicate refuses a list": [
        (WRITER, "if (is_present && is_insert(kind)) return false;", "")
    ],
    "lists: a refused list leaves no write": [
        (LISTS, "manager_.versions.roll_back_writes(header_.session_id, first_write_id_);", "")
    ],
    "lists: the catalog is unchanged": [(LISTS, "if (header_.catalog_version &&", "if (false &&")],
    "lists: a snapshot follows strong table locks": [
        (LISTS, "if (header_.strong_table_release_count &&", "if (false &&")
    ],
    "lists: a read entry is unchanged": [(LISTS, "!entry.is_newer_than_snapshot", "true")],
    "lists: a read range is unchanged": [(LISTS, "check_entry) && is_current", "check_entry)")],
    "lists: an absent key is validated": [
        (
            "txn/list_recording.cpp",
            "record_read(handle, tree_id, LockTarget",
            "if (entry) record_read(handle, tree_id, LockTarget",
        )
    ],
    "lists: an error is validated": [
        ("sql/executor/speculation.cpp", "!= interrupt_count) throw;", ">= interrupt_count) throw;")
    ],
    "lists: a commit needs a standby": [(COMMITS, "return is_enabled_ && pause", "return pause")],
    "lists: a voided commit is not acknowledged": [
        (COMMITS, "completion(is_published)", "completion(true)")
    ],
    "lists: a drawn value is logged": [
        ("txn/version_store.cpp", "changed_counters_.insert(counter->first);", "")
    ],
    "lists: a value is drawn after its lock": [(WRITER, "list.has_key_locks() &&", "false &&")],
    "lists: a reused value follows its lock": [
        ("txn/drawn_values.cpp", "if (run.follows_lock &&", "if (false &&")
    ],
    "lists: a second run follows the rollback of all parts": [
        ("sql/executor/speculation.cpp", "recording.roll_back_parts();", "{}")
    ],
    "lists: a rolled-back part keeps no row lock": [
        ("txn/list_recording.cpp", "first_released_number_ = start_savepoint_();", "")
    ],
    "lists: a scan sees the statement's earlier commands": [
        ("txn/write_list.cpp", "return end_id > kFirstWriteId &&", "return false &&")
    ],
    "lists: a trigger's snapshot follows the statement's locks": [
        ("txn/snapshot_reader.cpp", "list->start_snapshot();", "(void)list;")
    ],
    "lists: write ids come with the response": [
        (
            HANDLE,
            "summary_ = submission.summary;",
            "summary_.next_write_id = std::exchange(summary_, submission.summary).next_write_id;",
        )
    ],
    "lists: a released key is no longer skipped": [
        ("txn/lock_state.cpp", "if (entry.has_exposed_keys)", "if (false)")
    ],
    "a commit across pairs needs every vote": [
        (
            "request/branch_coordinator.cpp",
            "(type == postgres::BackendType::kErrorResponse)",
            "(type == postgres::BackendType::kErrorResponse && "
            "session_.routing->awaited_calls != AwaitedCalls::kVotes)",
        )
    ],
    "a branch waits while its coordinator's transaction is open": [
        (
            "engine/branch_resolver.cpp",
            "!= TransactionStatus::kAborted",
            "== TransactionStatus::kUnknown",
        )
    ],
    "a branch without a gateway asks its coordinator": [
        ("engine/branch_resolver.cpp", "resolve_branches(old_references);", "")
    ],
    "a snapshot of one pair hides no prepared version": [
        (
            "sql/distribution/distributed_execution.cpp",
            "context.access.has_hidden_prepared_version()",
            "false",
        )
    ],
    "a move waits for the transactions of its shards": [
        ("sql/distribution/shard_move.cpp", "lock_shard_range(move.shards, context.access);", "")
    ],
    "a participant returns the rows of a shard that has left": [
        (
            "sql/distribution/row_forwarding.cpp",
            "owner == distribution.get_own_pair()) {",
            "true) {",
        )
    ],
    "a snapshot of all pairs waits for decided branches": [
        (
            "request/global_snapshot.cpp",
            "return has_decided_branch(",
            "return false && has_decided_branch(",
        )
    ],
    "a snapshot of all pairs pauses commits": [(COMMITS, "if (pause_end &&", "if (false &&")],
    "a branch undoes a savepoint that another pair rolled back to": [
        ("request/portable_state.cpp", "if (own_branch.rolled_back_serial)", "if (false)")
    ],
    "deadlocks across pairs are broken": [
        ("distributed/wait_graph.cpp", "verdict.broken_indexes.push_back(index);", "")
    ],
    "a witnessed generation needs no confirmation": [
        (RECOVERY, "number == witnesses.number || !generation.is_unwitnessed", "false")
    ],
    "an only member checks its generation": [
        (RECOVERY, "rebooted_names.push_back(node_name);", ";")
    ],
}


def mutate_sources(source_directory, edits):
    """Return the content of each file in `edits` with its edits applied, by path."""
    contents = {}
    for name, text, replacement in edits:
        path = source_directory / "src" / name
        pattern = r"\s+".join(re.escape(word) for word in text.split())
        content = contents.get(path) or path.read_text()
        contents[path], count = re.subn(pattern, lambda _: replacement, content)
        if count != 1:
            raise ValueError(f"{path} contains {count} matches of {text!r}, expected 1")
    return contents
