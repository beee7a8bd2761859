#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>

#include "common/scheduler.h"

namespace holdfast::storage {

// A counting semaphore for tasks that grants permits in FIFO order and wakes one task per permit.
class Semaphore {
 public:
  // A request for one permit. Destruction returns the permit or withdraws the request.
  class Permit : public boost::intrusive::list_base_hook<> {
   public:
    explicit Permit(Semaphore& semaphore) : semaphore_(semaphore), granted_(semaphore.scheduler_) {
      if (semaphore_.available_count_ > 0) {
        --semaphore_.available_count_;
      } else {
        semaphore_.requests_.push_back(*this);
      }
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      if (is_linked()) {
        semaphore_.requests_.erase(semaphore_.requests_.iterator_to(*this));
      } else if (semaphore_.requests_.empty()) {
        ++semaphore_.available_count_;
      } else {
        semaphore_.requests_.front().granted_.notify_all();
        semaphore_.requests_.pop_front();
      }
    }

    void wait_for_grant() {
      granted_.wait_until([this] { return !is_linked(); });
    }

   private:
    Semaphore& semaphore_;
    Signal granted_;
  };

  Semaphore(Scheduler& scheduler, std::size_t permit_count)
      : scheduler_(scheduler), available_count_(permit_count) {}

 private:
  Scheduler& scheduler_;
  std::size_t available_count_;
  boost::intrusive::list<Permit> requests_;
};

}  // namespace holdfast::storage
