#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/md5.h>
#include <re2/re2.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <pugixml.hpp>
#include <stdexcept>
#include <thread>
#include <utility>

#include "archive/object_store.h"
#include "common/check.h"
#include "protocol/digest.h"

namespace holdfast::archive {
namespace {

constexpr int kMaxAttemptCount = 4;
constexpr std::chrono::milliseconds kFirstRetryDelay{100};
constexpr long kStallTimeoutSeconds = 10;
constexpr std::size_t kMaxDeletionCount = 1000;  // S3's limit for one request.

constexpr long kMultipleChoices = 300;
constexpr long kConflict = 409;  // Of two conditional writes; neither need have succeeded.
constexpr long kPreconditionFailed = 412;
constexpr long kRangeNotSatisfiable = 416;  // The object is empty.
constexpr long kTooManyRequests = 429;
constexpr long kInternalServerError = 500;

using Settings = std::map<std::string, std::string>;

// No error quotes the text, which has secrets.
Settings parse_settings(std::string_view text) {
  Settings settings{
      {"endpoint_url", ""},      {"region", "us-east-1"},       {"ca_bundle", ""},
      {"aws_access_key_id", ""}, {"aws_secret_access_key", ""}, {"aws_session_token", ""}};
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (RE2::FullMatch(lines[index], R"(\s*(#.*|\[default\]\s*)?)")) continue;
    std::string name;
    std::string value;
    if (!RE2::FullMatch(lines[index], R"(\s*(\w+)\s*=\s*([[:graph:]]+)\s*)", &name, &value) ||
        !settings.contains(name)) {
      throw std::invalid_argument(fmt::format(
          "line {} of the S3 configuration is not NAME = VALUE with a known name", index + 1));
    }
    settings[name] = value;
  }
  for (const char* name : {"endpoint_url", "aws_access_key_id", "aws_secret_access_key"}) {
    if (settings[name].empty())
      throw std::invalid_argument(fmt::format("the S3 configuration lacks {}", name));
  }
  std::string& endpoint = settings["endpoint_url"];
  if (endpoint.ends_with('/')) endpoint.pop_back();
  if (!RE2::FullMatch(endpoint, R"(https://[^/@?#]+|http://(localhost|127(\.\d+){3})(:\d+)?)")) {
    throw std::invalid_argument(
        "endpoint_url must be https://HOST[:PORT], or http:// with a loopback address");
  }
  return settings;
}

std::string compute_md5(std::string_view bytes) {
  std::string digest(MD5_DIGEST_LENGTH, '\0');
  HOLDFAST_CHECK(EVP_Digest(bytes.data(), bytes.size(),
                            reinterpret_cast<unsigned char*>(digest.data()), nullptr, EVP_md5(),
                            nullptr) == 1);
  return digest;
}

std::string escape_parameter(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  return escaped.get();
}

struct Request {
  const char* method;
  std::string target;  // Follows the bucket's URL. The signature requires sorted parameters.
  std::string header;
  std::string_view body;
};

struct Response {
  [[nodiscard]] pugi::xml_document parse_body() const {
    pugi::xml_document document;
    if (!document.load_buffer(body.data(), body.size())) document.reset();
    return document;
  }
  [[nodiscard]] bool is_success() const { return status != 0 && status < kMultipleChoices; }
  [[nodiscard]] std::string get_error_code() const {
    return is_success() ? "" : parse_body().child("Error").child_value("Code");
  }

  long status = 0;  // If it is 0, `body` says why no response arrived.
  std::string body;
};

std::size_t append_response_bytes(char* bytes, std::size_t, std::size_t size, void* response) {
  static_cast<Response*>(response)->body.append(bytes, size);
  return size;
}

int check_stop_request(void* stop_token, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<std::stop_token*>(stop_token)->stop_requested() ? 1 : 0;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(std::string_view path, std::string_view config, std::stop_token stop_token)
      : settings_(parse_settings(config)), stop_token_(std::move(stop_token)) {
    // These characters need no escaping in a URL or in XML.
    if (!RE2::FullMatch(std::string(path), R"((\w[\w.-]*)((?:/\w[\w.-]*)*)/?)", &bucket_,
                        &prefix_)) {
      throw std::invalid_argument(fmt::format(
          "s3://{} is not s3://BUCKET[/PREFIX] with letters, digits and \"_.-\"", path));
    }
    prefix_ = (prefix_ + '/').substr(1);
    HOLDFAST_CHECK(handle_ != nullptr);
  }

  [[nodiscard]] std::string describe_object(const std::string& key) const override {
    return fmt::format("s3://{}/{}{}", bucket_, prefix_, key);
  }

  std::optional<std::string> read_object(const std::string& key,
                                         std::optional<std::size_t> max_size) override {
    Response response =
        send_request({"GET", '/' + prefix_ + key,
                      max_size ? fmt::format("Range: bytes=0-{}", *max_size - 1) : ""});
    if (response.get_error_code() == "NoSuchKey") return std::nullopt;
    if (response.status == kRangeNotSatisfiable) return "";
    if (!response.is_success()) throw_request_error("read", key, response);
    return std::move(response.body);
  }

  bool create_object(const std::string& key, std::string_view bytes) override {
    const Response response = send_request({"PUT", '/' + prefix_ + key, "If-None-Match: *", bytes});
    if (!response.is_success() && response.status != kPreconditionFailed)
      throw_request_error("create", key, response);
    return response.is_success();
  }

  std::vector<std::string> list_children(const std::string& prefix) override {
    const std::string full_prefix = prefix_ + prefix;
    const std::string parameters =
        "delimiter=%2F&list-type=2&prefix=" + escape_parameter(full_prefix);
    std::vector<std::string> names;
    for (std::string target = '?' + parameters;;) {
      const Response response = send_request({"GET", target});
      const pugi::xml_document document = response.parse_body();
      const pugi::xml_node page = document.child("ListBucketResult");
      if (!response.is_success() || page.empty()) throw_request_error("list", prefix, response);
      for (const pugi::xpath_node& entry :
           page.select_nodes("Contents/Key|CommonPrefixes/Prefix")) {
        const std::string_view key = entry.node().child_value();
        if (!key.starts_with(full_prefix)) throw_request_error("list", prefix, response);
        const std::string_view rest = key.substr(full_prefix.size());
        if (!rest.empty()) names.emplace_back(rest.substr(0, rest.find('/')));
      }
      if (!page.child("IsTruncated").text().as_bool()) return names;
      const std::string token = page.child_value("NextContinuationToken");
      if (token.empty()) throw_request_error("list", prefix, response);
      target = fmt::format("?continuation-token={}&{}", escape_parameter(token), parameters);
    }
  }

  void remove_objects(const std::vector<std::string>& keys) override {
    for (std::size_t start = 0; start < keys.size(); start += kMaxDeletionCount) {
      std::string body = "<Delete><Quiet>true</Quiet>";
      for (std::size_t index = start; index < std::min(keys.size(), start + kMaxDeletionCount);
           ++index) {
        body += fmt::format("<Object><Key>{}{}</Key></Object>", prefix_, keys[index]);
      }
      body += "</Delete>";
      const Response response = send_request(
          {"POST", "?delete=", "Content-MD5: " + absl::Base64Escape(compute_md5(body)), body});
      if (!response.is_success()) throw_request_error("remove", keys[start], response);
      const pugi::xml_document document = response.parse_body();
      if (const pugi::xml_node error = document.child("DeleteResult").child("Error")) {
        throw std::runtime_error(fmt::format("cannot remove s3://{}/{}: {}", bucket_,
                                             error.child_value("Key"), error.child_value("Code")));
      }
    }
  }

 private:
  [[noreturn]] void throw_request_error(std::string_view action, const std::string& key,
                                        const Response& response) const {
    const std::string cause = response.status == 0
                                  ? response.body
                                  : fmt::format("unexpected response with HTTP status {} {}",
                                                response.status, response.get_error_code());
    throw std::runtime_error(fmt::format("cannot {} {} at {}: {}", action, describe_object(key),
                                         settings_.at("endpoint_url"), cause));
  }

  // Every request may be repeated. A repeated creation finds its own object.
  Response send_request(const Request& request) {
    std::chrono::milliseconds delay = kFirstRetryDelay;
    for (int attempt_count = 1;; ++attempt_count, delay *= 2) {
      Response response = run_attempt(request);
      const bool is_transient = response.status == 0 || response.status == kConflict ||
                                response.status == kTooManyRequests ||
                                response.status >= kInternalServerError;
      if (!is_transient || attempt_count == kMaxAttemptCount || stop_token_.stop_requested())
        return response;
      std::this_thread::sleep_for(delay);
    }
  }

  Response run_attempt(const Request& request) {
    if (stop_token_.stop_requested()) return {.body = "the node is stopping"};
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr,
                                                                        curl_slist_free_all);
    const auto add_header = [&](const std::string& header) {
      headers.reset(curl_slist_append(headers.release(), header.c_str()));
    };
    add_header("x-amz-content-sha256: " + absl::BytesToHexString(compute_sha256(request.body)));
    if (!request.header.empty()) add_header(request.header);
    if (const std::string& token = settings_["aws_session_token"]; !token.empty())
      add_header("x-amz-security-token: " + token);

    curl_easy_reset(handle_.get());  // The connection stays open.
    if (!request.body.empty()) {
      add_header("Content-Type: application/octet-stream");
      set_option(CURLOPT_POSTFIELDS, request.body.data());
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    }
    Response response;
    set_connection_options();
    set_option(CURLOPT_URL,
               fmt::format("{}/{}{}", settings_["endpoint_url"], bucket_, request.target).c_str());
    set_option(CURLOPT_CUSTOMREQUEST, request.method);
    set_option(CURLOPT_HTTPHEADER, headers.get());
    set_option(CURLOPT_WRITEFUNCTION, append_response_bytes);
    set_option(CURLOPT_WRITEDATA, &response);
    if (const CURLcode code = curl_easy_perform(handle_.get()); code != CURLE_OK)
      return {.body = curl_easy_strerror(code)};
    curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &response.status);
    return response;
  }

  void set_connection_options() {
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings_["region"]).c_str());
    set_option(CURLOPT_USERNAME, settings_["aws_access_key_id"].c_str());
    set_option(CURLOPT_PASSWORD, settings_["aws_secret_access_key"].c_str());
    if (const std::string& path = settings_["ca_bundle"]; !path.empty())
      set_option(CURLOPT_CAINFO, path.c_str());
    set_option(CURLOPT_PROXY, "");  // Ignores the environment.
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_CONNECTTIMEOUT, kStallTimeoutSeconds);
    set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set_option(CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    set_option(CURLOPT_NOPROGRESS, 0L);
    set_option(CURLOPT_XFERINFOFUNCTION, check_stop_request);
    set_option(CURLOPT_XFERINFODATA, &stop_token_);
  }

  void set_option(CURLoption option, auto value) {
    if (const CURLcode code = curl_easy_setopt(handle_.get(), option, value); code != CURLE_OK) {
      throw std::runtime_error(curl_easy_strerror(code));
    }
  }

  Settings settings_;
  std::stop_token stop_token_;
  std::string bucket_;
  std::string prefix_;  // Empty, or ends with a slash.
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace

std::unique_ptr<ObjectStore> open_s3_store(std::string_view path, std::string_view config,
                                           std::stop_token stop_token) {
  [[maybe_unused]] static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  return std::make_unique<S3Store>(path, config, std::move(stop_token));
}

}  // namespace holdfast::archive
