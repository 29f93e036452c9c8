# Writers work through Redmine's own controllers, each in a process of its own, as under a forking
# server. Nothing is tried twice. The first argument is Redmine's directory. See ../README.md.

require "json"
require "tmpdir"

root, writers, visits = ARGV[0], Integer(ARGV[1]), Integer(ARGV[2])
report, $stdout = $stdout, File.open(File::NULL, "w")
Dir.chdir(root)
ENV.update("SECRET_KEY_BASE" => "unused", "DISABLE_DATABASE_ENVIRONMENT_CHECK" => "1")
require "#{root}/config/application"

PROJECT = "ecookbook"
TOPICS = 10

# Every migration, and then the same schema once more from its dump, which must dump alike.
def install
  Rails.application.load_tasks
  Dir.mktmpdir do |directory|
    dumps = %w[db:migrate db:schema:load].map do |task|
      ENV["SCHEMA"] = "#{directory}/schema.rb"
      Rake::Task[task].invoke
      Rake::Task["db:schema:dump"].execute
      File.read(ENV["SCHEMA"])
    end
    abort "the schema differs once it is loaded" if dumps.uniq.size > 1 || dumps[0].include?("Could not dump")
  end
  ActiveRecord::Base.descendants.each(&:reset_column_information)
  Rake::Task["db:fixtures:load"].invoke
  ActionController::Base.allow_forgery_protection = false
  ActionMailer::Base.perform_deliveries = false
  Rails.application.eager_load!
end

# The issues that time is spent on, and the threads of the forum.
def open_topics
  project, author = Project.find(PROJECT), User.find_by_login("admin")
  Array.new(TOPICS) do |n|
    issue = Issue.create!(project: project, tracker_id: 1, author: author, subject: "Topic #{n}")
    [issue.id, Message.create!(board_id: 1, author: author, subject: "Topic #{n}", content: "Well?").id]
  end
end

# The same on every run, by Zipf's law.
def topic(number) = ((TOPICS + 1)**Random.new(number).rand).to_i - 1

def submit(browser, method, path, form)
  browser.process(method, path, params: form)
  error = browser.request.env["action_dispatch.exception"]
  raise "#{path} answered #{browser.status} #{error.inspect[0, 300]}" unless browser.redirect?

  browser.response.location
end

# Files an issue, comments on it, logs time and answers in the forum. One issue in four is a subtask.
def visit(browser, number, (issue, thread))
  form = { tracker_id: 1, subject: "Visit #{number}", watcher_user_ids: [3], parent_issue_id: (issue if number % 4 == 0) }
  filed = submit(browser, :post, "/projects/#{PROJECT}/issues", issue: form)
  submit(browser, :patch, filed, issue: { notes: "Begun", done_ratio: 10 })
  submit(browser, :post, "/time_entries", time_entry: { issue_id: issue, hours: 1, activity_id: 9, comments: number })
  submit(browser, :post, "/boards/1/topics/#{thread}/replies", reply: { subject: "Visit #{number}", content: "Yes" })
  true
rescue StandardError => e
  # Not `warn`, which `ruby -W0` silences.
  $stderr.puts "visit #{number} failed: #{e.message}"
  false
end

# A new manager of the project.
def log_in(index)
  login, password = "writer#{index}", "a long password"
  user = User.create!(login: login, password: password, firstname: "A", lastname: "Writer", mail: "#{login}@example.com")
  Member.create!(project: Project.find(PROJECT), principal: user, role_ids: [1])
  browser = ActionDispatch::Integration::Session.new(Rails.application)
  browser.tap { submit(browser, :post, "/login", username: login, password: password) }
end

# Returns a pipe on which it will list the visits that failed.
def start_writer(browser, numbers, topics)
  reader, writer = IO.pipe
  fork do
    writer.puts JSON.generate(numbers.reject { |number| visit(browser, number, topics[topic(number)]) })
    exit!
  end
  writer.close
  reader
end

# A visit that succeeded is all there, and Redmine's own counters and trees agree with the rows.
def audit(done, topics)
  notes = Journal.where(notes: "Begun").joins(:issue).group("issues.subject").count
  hours = TimeEntry.group(:comments).sum(:hours)
  replies = Message.where.not(parent_id: nil).group(:subject).count
  is_whole = ->(n) { [notes["Visit #{n}"], hours[n.to_s], replies["Visit #{n}"]] == [1, 1, 1] }
  errors = topics.sum do |issue, thread|
    bounds = Issue.where(root_id: issue).pluck(:lft, :rgt).flatten.sort
    miscount = Message.find(thread).replies_count - Message.where(parent_id: thread).count
    miscount.abs + (bounds - (1..bounds.size).to_a).size + bounds.size - bounds.uniq.size
  end
  miscount = Board.find(1).messages_count - Message.where(board_id: 1).count
  { wrong_orders: done.count { |number| !is_whole[number] }, wrong_stock: errors + miscount.abs }
end

install
topics, browsers = open_topics, Array.new(writers) { |index| log_in(index) }
ActiveRecord::Base.connection_pool.disconnect!
began = Process.clock_gettime(Process::CLOCK_MONOTONIC)
pipes = browsers.each_with_index.map { |browser, index| start_writer(browser, (index...visits).step(writers).to_a, topics) }
failed = pipes.flat_map { |pipe| JSON.parse(pipe.read) }.sort
seconds = Process.clock_gettime(Process::CLOCK_MONOTONIC) - began
report.puts JSON.generate(failed: failed, seconds: seconds, **audit((0...visits).to_a - failed, topics))
