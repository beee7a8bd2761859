#pragma once

#include <memory>

#include "sql/catalog/definitions.h"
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
        was_security_definer_(context.is_security_definer) {
    if (!role_) return;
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
    context_.is_security_definer = was_security_definer_;
  }

 private:
  ExecutionContext& context_;
  std::shared_ptr<const RoleDefinition> role_;
  RoleId previous_role_id_;
  std::string_view previous_user_name_;
  bool was_security_definer_;
};

}  // namespace holdfast::sql
