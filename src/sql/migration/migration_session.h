#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/authorizer.h"
#include "sql/execution_context.h"
#include "sql/types/format_settings.h"

namespace holdfast::sql {

// The context in which released text is resolved: an administrator with the default settings and a
// fixed time. The result of the migration thus does not depend on the session that computes it.
// No volatile function is called in it.
class MigrationSession final : private SessionServices, private Random {
 public:
  MigrationSession(DataAccess& access, ReadMode mode)
      : context_{.access = access,
                 .session = *this,
                 .authorizer = authorizer_,
                 .random = *this,
                 .loop = access.get_scheduler().get_loop(),
                 .format_settings = format_settings_,
                 .concurrency_mode = mode == ReadMode::kSnapshot
                                         ? ConcurrencyMode::kTransactionSnapshot
                                         : ConcurrencyMode::kTwoPhaseLocking,
                 .is_read_only = true,
                 .role_id = kInitialRoleId,
                 .memory_limit = kMemoryLimit} {}

  ExecutionContext& get_context() { return context_; }

 private:
  static constexpr std::size_t kMemoryLimit = std::size_t{1} << 30;

  [[noreturn]] static void throw_side_effect() {
    throw_unsupported("a side effect in the catalog's migration");
  }

  [[nodiscard]] std::optional<std::string> get_setting(std::string_view) const override {
    return std::nullopt;
  }
  [[nodiscard]] std::optional<std::int64_t> get_sequence_value(TreeId) const override {
    return std::nullopt;
  }
  [[nodiscard]] TreeId get_last_sequence_id() const override { return {}; }
  void send_notice(std::string_view, const SqlError&) override {}
  void set_setting(const ExecutionContext&, std::string_view, std::optional<std::string>,
                   bool) override {
    throw_side_effect();
  }
  void set_sequence_value(TreeId, std::int64_t, bool) override { throw_side_effect(); }
  bool acquire_advisory_lock(std::string_view, LockMode, WaitPolicy) override {
    throw_side_effect();
  }
  bool release_advisory_lock(std::string_view, LockMode) override { throw_side_effect(); }
  void release_all_advisory_locks() override { throw_side_effect(); }
  bool signal_session(const ExecutionContext&, SessionId, SessionSignal) override {
    throw_side_effect();
  }
  void fill_bytes(std::span<std::byte>) override { throw_side_effect(); }

  Authorizer authorizer_{""};
  FormatSettings format_settings_{.transaction_time = WallTime()};
  ExecutionContext context_;
};

}  // namespace holdfast::sql
