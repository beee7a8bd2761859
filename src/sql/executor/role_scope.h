#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/definitions.h"
#include "sql/catalog/implicit_role.h"
#include "sql/execution_context.h"

namespace holdfast::sql {

// Gives `context` another role during its lifetime, as SECURITY DEFINER does. A null `role` has no
// effect.
class RoleScope {
 public:
  RoleScope(ExecutionContext& context, std::shared_ptr<const RoleDefinition> role)
      : context_(context),
        role_(std::move(role)),
        previous_role_id_(context.role_id),
        previous_user_name_(context.user_name),
        previous_object_ids_(context.cursor_object_ids),
        was_security_definer_(context.is_security_definer) {
    if (!role_) return;
    if (!context.session.get_temporary_schema().name.empty() && !is_owner(context)) {
      object_ids_.assign(previous_object_ids_.begin(), previous_object_ids_.end());
      object_ids_.push_back(kImplicitRoleMark);
      context.cursor_object_ids = object_ids_;
    }
    context.role_id = role_->id;
    context.user_name = role_->name;
    context.is_security_definer = true;
  }
  RoleScope(const RoleScope&) = delete;
  RoleScope& operator=(const RoleScope&) = delete;
  ~RoleScope() {
    if (!role_) return;
    context_.role_id = previous_role_id_;
    context_.user_name = previous_user_name_;
    context_.cursor_object_ids = previous_object_ids_;
    context_.is_security_definer = was_security_definer_;
  }

 private:
  ExecutionContext& context_;
  std::shared_ptr<const RoleDefinition> role_;
  RoleId previous_role_id_;
  std::string_view previous_user_name_;
  std::span<const TreeId> previous_object_ids_;
  std::vector<TreeId> object_ids_;
  bool was_security_definer_;
};

}  // namespace holdfast::sql
