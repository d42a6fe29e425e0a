// Serves the API of the video focus, stores the focus for the daemon's next run, and logs its changes.
#pragma once

#include "api/event_log.hpp"
#include "api/router.hpp"
#include "daemon/data_plane.hpp"
#include "daemon/state_file.hpp"

namespace kestrel {

class FocusManager {
 public:
  FocusManager(const Config& config, DataPlane& data_plane, FleetBackend& fleet);

  // Call after the data plane has started.
  void start();
  void stop() { file_.stop(); }
  void add_routes(Router& router, const std::shared_ptr<TaskQueue>& task_queue);
  // For EngineOutput::handle_video_focus, on the daemon's control thread.
  void handle_focus(const VideoFocus& focus, const std::string& own_name);

 private:
  // Sets the focus to `node_name` if that is present, and answers with the focus in force.
  void serve_request(const RouteRequest& request, const std::shared_ptr<TaskQueue>& task_queue,
                     const std::optional<std::string>& node_name);

  DataPlane& data_plane_;
  FleetBackend& fleet_;
  const std::string boot_id_;
  StateFile file_;
  std::optional<VideoFocus> logged_focus_;  // While it is in force.
};

}  // namespace kestrel
