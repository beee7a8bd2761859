#pragma once

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

namespace holdfast {

// Runs an io_context until destruction. Declare it after the state that the handlers use.
class AsioThread {
 public:
  AsioThread(boost::asio::io_context& context, const char* thread_name)
      : context_(context), thread_([&context, thread_name] {
          pthread_setname_np(pthread_self(), thread_name);
          const auto work_guard = boost::asio::make_work_guard(context);
          context.run();
        }) {}
  ~AsioThread() { context_.stop(); }

 private:
  boost::asio::io_context& context_;
  std::jthread thread_;
};

}  // namespace holdfast
